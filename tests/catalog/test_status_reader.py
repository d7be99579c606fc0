import asyncio
from unittest.mock import Mock

from quakemesh.catalog.context import Catalog
from quakemesh.catalog.database import open_database
from quakemesh.catalog.status_reader import StatusReader
from support.catalog.network import Network


async def test_concurrent_callers_share_a_query_and_later_ones_see_later_commits(tmp_path):
    network = Network(tmp_path)
    network.ingest_records([network.build_pick(1)])
    with open_database(network.config) as database:
        reader = StatusReader(Catalog(network.config, network.roster, database))
        database.read = Mock(wraps=database.read)
        statuses = await asyncio.gather(*map(reader.read_status, range(3)))
        assert [status and status.node_index for status in statuses] == [0, 1, None]
        assert database.read.call_count == 1
        network.ingest_records([network.build_pick(1)])
        assert (await reader.read_status(1)).cursor.upload_count == 2
