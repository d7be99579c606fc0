"""Migrations, backup, restore, archiving and operator tokens, through the command line."""

import concurrent.futures
import contextlib
import gzip
import itertools
import time
import tracemalloc

import pytest
import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from msgspec.structs import asdict, replace

from quakemesh.catalog import archive, backup, schema
from quakemesh.catalog.backup import write_backup
from quakemesh.catalog.database import Database, create_sqlite_engine, open_database, upgrade_schema
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.errors import InputError
from quakemesh.formats.atomic_file import lock_directory
from quakemesh.formats.picks_csv import read_picks
from support.catalog.commands import run_catalog_command
from support.catalog.network import ORIGIN_TIME, Network
from support.waiting import wait_until
from tests.catalog.nodes import deliver_picks, start_node


def test_migrations_produce_the_declared_schema(tmp_path, database_url):
    with open_database(Network(tmp_path, database_url=database_url).config) as database:
        assert (
            database.read(
                lambda connection: compare_metadata(MigrationContext.configure(connection), schema.metadata)
            )
            == []
        )


def test_database_of_a_later_release_is_refused(tmp_path):
    network = Network(tmp_path)
    with open_database(network.config) as database:
        database.write(sa.Connection.exec_driver_sql, "UPDATE alembic_version SET version_num = '9999'")
    with pytest.raises(InputError, match=r"unknown schema version.*9999"):
        run_catalog_command(network.config, "list-operators")


def test_backup_of_the_first_schema_is_restored_and_migrated(tmp_path, database_url):
    network = Network(tmp_path, database_url=database_url)
    pick = network.build_pick(0)
    with contextlib.closing(Database(create_sqlite_engine(tmp_path / "old #1", "DELETE"))) as backup:
        backup.write(upgrade_schema, "0001")
        backup.write(sa.Connection.execute, schema.picks.insert().values(**asdict(pick), received_time_ms=0))
    run_catalog_command(network.config, "restore", tmp_path / "old #1")
    network.ingest_records([pick])
    with open_database(network.config) as database:
        assert [item.pick for item in database.read(select_picks, PickQuery())] == [pick]


async def test_restored_catalog_is_refilled_by_an_idle_node(tmp_path, database_url, request):
    network = Network(tmp_path, database_url=database_url)
    node = (network.create_uploader(0), tmp_path / "node")
    picks = [network.build_pick(0) for _ in range(600)]
    async with network.serve_catalog():
        await deliver_picks(*node, picks[:100])
        await network.upload_records(1, certificates=[network.build_certificate("e1")])
        assert "100 picks and 1 events" in run_catalog_command(network.config, "backup", tmp_path / "backup")
        await deliver_picks(*node, picks[100:])
    for command, message in (("backup", "the file exists"), ("restore", "is not empty")):
        with pytest.raises(InputError, match=message):
            run_catalog_command(network.config, command, tmp_path / "backup")
    new_url = database_url and request.getfixturevalue("postgresql_server").create_database()
    network.config = replace(network.config, data_directory=tmp_path / "new", database_url=new_url)
    (tmp_path / "truncated").write_bytes((tmp_path / "backup").read_bytes()[:-5000])
    with pytest.raises(InputError, match="nothing was restored"):
        run_catalog_command(network.config, "restore", tmp_path / "truncated")
    run_catalog_command(network.config, "restore", tmp_path / "backup")

    async def is_refilled():
        return await network.fetch_pick_keys() == network.get_pick_keys(picks)

    async with network.serve_catalog(), start_node(*node):
        await wait_until(is_refilled)
        assert await network.fetch_ingest_count("pick", "duplicate") == 0
        assert len((await network.fetch_json("/v1/events/e1"))["versions"]) == 1


async def test_archive_keeps_each_pick_exactly_once_even_if_interrupted(network, tmp_path, monkeypatch):
    certificate = network.build_certificate("e1")
    old_picks = [network.build_pick(2, ORIGIN_TIME - 1000 * index) for index in range(1, 8)]
    network.ingest_records([*old_picks, *certificate.alert.evidence], [certificate])
    network.review_picks()
    with open_database(network.config) as database:
        received_time_ms = round((time.time() - 32 * 86_400) * 1000)
        database.write(sa.Connection.execute, schema.picks.update().values(received_time_ms=received_time_ms))
    network.ingest_records([new_pick := network.build_pick(2, ORIGIN_TIME + 1000)])
    monkeypatch.setattr(archive, "_FILE_PICK_COUNT_MAX", 3)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(archive, "_delete_picks", lambda *_: 1 / 0)
        run_catalog_command(network.config, "archive", tmp_path / "archive")
    assert run_catalog_command(network.config, "archive", tmp_path / "archive").endswith("Archived 7 picks")
    archived_keys = []
    for path in (tmp_path / "archive").iterdir():
        (tmp_path / "picks.csv").write_bytes(gzip.decompress(path.read_bytes()))
        archived_keys += [(row.node_id, row.sequence) for row in read_picks(tmp_path / "picks.csv")]
    assert sorted(archived_keys) == network.get_pick_keys(old_picks)
    different_pick = network.build_pick(2, sequence=old_picks[0].sequence)
    network.ingest_records([*old_picks, different_pick])
    assert await network.fetch_pick_keys() == network.get_pick_keys([new_pick, *certificate.alert.evidence])
    assert await network.fetch_pick_keys(conflicting="true") == network.get_pick_keys([different_pick])


def test_archive_does_not_change_the_export_of_an_event(tmp_path):
    network = Network(tmp_path)
    picks = [network.build_pick(2, ORIGIN_TIME + delay_s) for delay_s in (-1000, -500, 30, 1000)]
    network.ingest_records(picks, [network.build_certificate("e1")])
    network.review_picks()
    with open_database(network.config) as database:
        database.write(sa.Connection.execute, schema.picks.update().values(received_time_ms=0))
    run_catalog_command(network.config, "export-event", "e1", tmp_path / "before")
    assert run_catalog_command(network.config, "archive", tmp_path / "archive").endswith("Archived 2 picks")
    run_catalog_command(network.config, "export-event", "e1", tmp_path / "after")
    assert (tmp_path / "after/picks.csv").read_text() == (tmp_path / "before/picks.csv").read_text()


async def test_revoked_token_stops_working_at_once(network):
    token = run_catalog_command(network.config, "add-operator", "night shift")
    assert run_catalog_command(network.config, "list-operators") == "night shift"
    assert (await network.send_request("/v1/picks", token=token))[0] == 200
    run_catalog_command(network.config, "revoke-operator", "night shift")
    assert (await network.send_request("/v1/picks", token=token))[0] == 401
    with pytest.raises(InputError, match="no operator"):
        run_catalog_command(network.config, "revoke-operator", "night shift")


async def test_history_names_who_read_picks_and_who_changed_the_operators(network, monkeypatch):
    monkeypatch.setenv("SUDO_USER", "organizer")
    token = run_catalog_command(network.config, "add-operator", "night shift")
    for path in ("/v1/picks?node_id=node-1", "/v1/picks?node_id=node-1&after=5", "/console/nodes"):
        await network.fetch_json(path, token)
    run_catalog_command(network.config, "revoke-operator", "night shift")
    assert [line.split("\t")[1:] for line in run_catalog_command(network.config, "history").splitlines()] == [
        ["(login organizer)", "add-operator night shift"],
        ["night shift", "GET /v1/picks?node_id=node-1"],
        ["night shift", "GET /console/nodes"],
        ["(login organizer)", "revoke-operator night shift"],
    ]


def test_damaged_or_foreign_file_is_not_restored(tmp_path):
    network = Network(tmp_path)
    network.ingest_records([network.build_pick(0) for _ in range(600)])
    run_catalog_command(network.config, "backup", tmp_path / "backup")
    config = replace(network.config, data_directory=tmp_path / "new")
    for content in ((tmp_path / "backup").read_bytes()[:-4096] + bytes(4096), b"", b"node_id,sequence"):
        (tmp_path / "invalid").write_bytes(content)
        with pytest.raises(InputError, match="nothing was restored"):
            run_catalog_command(config, "restore", tmp_path / "invalid")
    assert "600 picks" in run_catalog_command(config, "restore", tmp_path / "backup")


async def test_restore_does_not_revive_a_revoked_token(tmp_path):
    network = Network(tmp_path)
    token = run_catalog_command(network.config, "add-operator", "former")
    run_catalog_command(network.config, "backup", tmp_path / "backup")
    run_catalog_command(network.config, "revoke-operator", "former")
    network.config = replace(network.config, data_directory=tmp_path / "restored")
    assert "'former' needs a new token" in run_catalog_command(network.config, "restore", tmp_path / "backup")
    async with network.serve_catalog():
        assert (await network.send_request("/v1/picks", token=token))[0] == 401


def test_row_of_every_table_survives_a_round_trip_between_both_databases(tmp_path, postgresql_server):
    network = Network(tmp_path)
    network.ingest_records()
    sqlite_config = network.config
    postgresql_config = replace(sqlite_config, database_url=postgresql_server.create_database())
    values = {int: 2**40 + 1, float: 2**40 + 0.1, str: "é '%s\" ?", bytes: bytes(range(256)), bool: True}
    rows = {
        table: tuple(values[column.type.python_type] for column in table.c)
        for table in schema.metadata.sorted_tables
    }
    with open_database(sqlite_config) as database:
        for table, row in rows.items():
            database.write(sa.Connection.execute, table.insert().values(row))
    configs = (sqlite_config, postgresql_config, replace(sqlite_config, data_directory=tmp_path / "new"))
    for index, (source, target) in enumerate(itertools.pairwise(configs)):
        run_catalog_command(source, "backup", tmp_path / f"backup-{index}")
        run_catalog_command(target, "restore", tmp_path / f"backup-{index}", "--keep-operators")
        with open_database(target) as database, database.engine.connect() as connection:
            for table, row in rows.items():
                assert row in connection.execute(table.select()).all(), table.name


def test_pick_stored_while_the_clock_was_ahead_does_not_stop_the_archive(tmp_path, database_url, monkeypatch):
    network = Network(tmp_path, database_url=database_url)
    network.ingest_records([network.build_pick(0) for _ in range(12)])
    monkeypatch.setattr(archive, "_SEARCH_ROW_COUNT", 2, raising=False)
    with open_database(network.config) as database:
        is_ahead = schema.picks.c.pick_id.in_([1, 5, 6, 7, 8])
        received_time_ms = sa.case((is_ahead, round(time.time() + 365 * 86_400) * 1000), else_=0)
        database.write(sa.Connection.execute, schema.picks.update().values(received_time_ms=received_time_ms))
        output = run_catalog_command(network.config, "archive", tmp_path / "archive")
        assert output.endswith("Archived 7 picks")
        assert [item.pick_id for item in database.read(select_picks, PickQuery())] == [1, 5, 6, 7, 8]


def test_pick_that_joins_an_event_during_an_archive_run_stays(tmp_path, database_url, monkeypatch):
    network, write_file = Network(tmp_path, database_url=database_url), archive._write_file
    certificate = network.build_certificate("e1")
    network.ingest_records([*certificate.alert.evidence, network.build_pick(9, 1000)])

    def write_file_during_review(*arguments):
        network.ingest_records(certificates=[certificate])
        network.review_picks()
        return write_file(*arguments)

    monkeypatch.setattr(archive, "_write_file", write_file_during_review)
    with open_database(network.config) as database:
        files = dict(
            archive.archive_picks(database, network.roster, tmp_path / "archive", time.time() + 86_400)
        )
        assert len(database.read(select_picks, PickQuery(event_id="e1"))) == 4
    assert files == dict.fromkeys((tmp_path / "archive").iterdir(), 1) != {}


def test_postgresql_database_of_the_c_locale_stores_any_text(tmp_path, postgresql_server):
    postgresql_server.execute_sql("CREATE DATABASE c_locale TEMPLATE template0 ENCODING SQL_ASCII LOCALE 'C'")
    config = Network(tmp_path, database_url=postgresql_server.get_url("c_locale")).config
    run_catalog_command(config, "add-operator", "李")
    assert "李" in run_catalog_command(config, "list-operators")


def test_backup_from_postgresql_does_not_hold_all_recordings_in_memory(tmp_path, postgresql_server):
    config = Network(tmp_path, database_url=postgresql_server.create_database()).config
    row_count, row_bytes = 600, 100_000
    rows = f"SELECT generate_series(1, {row_count}), 'e1', 0, 1, 1, repeat('x', {row_bytes})::bytea"
    with open_database(config) as database:
        database.write(sa.Connection.exec_driver_sql, f"INSERT INTO recordings {rows}")
        tracemalloc.start()
        try:
            write_backup(database, tmp_path / "backup")
            assert tracemalloc.get_traced_memory()[1] < row_count * row_bytes / 2
        finally:
            tracemalloc.stop()


async def test_data_of_another_network_are_neither_served_nor_restored(tmp_path):
    network = Network(tmp_path)
    network.ingest_records([network.build_pick(0)])
    run_catalog_command(network.config, "backup", tmp_path / "backup")
    new_network = Network(tmp_path)
    with pytest.raises(InputError, match="needs an empty database"):
        async with new_network.serve_catalog():
            pass
    config = replace(new_network.config, data_directory=tmp_path / "new")
    with pytest.raises(InputError, match="needs an empty database"):
        run_catalog_command(config, "restore", tmp_path / "backup")


def test_catalog_that_starts_during_a_restore_gets_the_restored_data(tmp_path, monkeypatch):
    network, copy_pages, futures = Network(tmp_path), backup._copy_pages, []
    network.ingest_records([network.build_pick(0)])
    run_catalog_command(network.config, "backup", tmp_path / "backup")
    config = replace(network.config, data_directory=tmp_path / "restored")

    def copy_during_start(*arguments):
        futures.append(executor.submit(stack.enter_context, open_database(config)))
        concurrent.futures.wait(futures, 1)
        copy_pages(*arguments)

    monkeypatch.setattr(backup, "_copy_pages", copy_during_start)
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor() as executor:
        run_catalog_command(config, "restore", tmp_path / "backup")
        assert len(futures[0].result().read(select_picks, PickQuery())) == 1


def test_archive_into_the_data_directory_does_not_keep_the_database_closed(tmp_path):
    network = Network(tmp_path)
    network.ingest_records()
    with concurrent.futures.ThreadPoolExecutor() as executor, lock_directory(network.config.data_directory):
        executor.submit(network.ingest_records).result(20)
