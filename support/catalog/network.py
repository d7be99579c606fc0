"""A roster with its private keys, signed records, and a catalog on a free port."""

import asyncio
import contextlib
import itertools
import time
from collections import defaultdict
from functools import partial

import aiohttp
import msgspec
from nacl.signing import SigningKey

from quakemesh.catalog import client
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import open_database
from quakemesh.catalog.ingest import ingest_uploads
from quakemesh.catalog.node_store import select_node_statuses
from quakemesh.catalog.review.reviewer import Reviewer
from quakemesh.catalog.server import run_catalog
from quakemesh.member.uploader import Uploader
from quakemesh.protocol.catalog_key_file import add_catalog_key
from quakemesh.protocol.epoch_keys import build_key_ids, get_appointed_key_ids
from quakemesh.protocol.picks import sign_pick
from quakemesh.protocol.roster import Member, build_roster, read_roster
from quakemesh.protocol.upload import UPLOAD_PATH, UPLOADS, Cursor, Upload
from quakemesh.protocol.upload_encryption import decrypt_response, encrypt_request
from quakemesh.protocol.upload_measurements import build_measurements
from quakemesh.seismology.types import Solution, Station, Trigger
from support.ports import find_free_port
from support.protocol.signing import build_alert, sign_certificate, sign_epoch_change
from support.waiting import cancel_task, wait_until

OPERATOR_TOKEN = "operator-token-for-tests"
ORIGIN_TIME = 1_790_000_000.0
SOLUTION = Solution(ORIGIN_TIME, 37.91, -122.11, 8.0, 4.5, 2.0, 3.0, 0.4, 4)
GRID_STATIONS = [
    Station(f"node-{index}", f"site-{index}", 37.876543 + index // 4 / 50, -122.134567 + index % 4 / 50, 0)
    for index in range(12)
]


class Network:
    def __init__(self, directory, stations=GRID_STATIONS, **config_fields):
        self.directory = directory
        self.signing_key = SigningKey.generate()
        self.keys = [SigningKey.generate() for _ in stations]
        self.members = [
            Member(station, bytes(key.verify_key)) for station, key in zip(stations, self.keys, strict=True)
        ]
        self.config = CatalogConfig(
            bytes(self.signing_key.verify_key).hex(),
            directory / "roster",
            directory / "catalog",
            port=find_free_port(),
            **{"operator_token": OPERATOR_TOKEN} | config_fields,
        )
        add_catalog_key(directory, self.signing_key)
        self.roster = None
        self.write_roster()
        self.sequences = itertools.count(1)
        self._cursors = {}

    @property
    def url(self):
        return f"http://127.0.0.1:{self.config.port}"

    def write_roster(self, initial_epoch=None, is_reset=False, **options):
        """Replace the roster file with the next version, built from `members`."""
        if previous := self.roster:
            options |= {
                "version": previous.version + 1,
                "initial_epoch": initial_epoch or previous.initial_epoch,
                "root_epochs": previous.root_epochs + (initial_epoch,) * is_reset,
            }
            options.setdefault("key_ids", get_appointed_key_ids(previous))
        temporary_path = self.directory / "roster.new"
        temporary_path.write_bytes(build_roster(self.signing_key, self.members, **options))
        self.roster = read_roster(temporary_path.replace(self.config.roster_file), self.config.network_key)

    async def publish_roster(self, *arguments, **options):
        """Write the next version, and wait until the running catalog has it."""

        async def is_reloaded():
            return (await self.fetch_json("/health"))["roster_version"] == self.roster.version

        self.write_roster(*arguments, **options)
        await wait_until(is_reloaded)

    def build_pick(self, node_index, arrival_time=ORIGIN_TIME, sequence=None, peak_amplitude=0.25):
        sequence = next(self.sequences) if sequence is None else sequence
        trigger = Trigger(arrival_time, peak_amplitude, 0.9)
        return sign_pick(self.keys[node_index], node_index, sequence, trigger)

    def build_certificate(self, event_id, revision=1, status="active", epoch=None, **alert_fields):
        origin_time = alert_fields.get("solution", SOLUTION).origin_time
        evidence = tuple(self.build_pick(node_index, origin_time + 1.5) for node_index in (0, 1, 4, 5))
        defaults = {
            "issued_time_ms": round((origin_time + 1 + revision) * 1000),
            "solution": SOLUTION,
            "evidence": evidence,
        }
        alert = build_alert(event_id, revision, status, **defaults | alert_fields)
        return sign_certificate(alert, epoch or self.roster.initial_epoch, get_key=self.keys.__getitem__)

    def build_epoch_change(self, epoch, successor):
        key_ids = build_key_ids(self.roster, successor)
        return sign_epoch_change(epoch, successor, get_key=self.keys.__getitem__, key_ids=key_ids)

    def ingest_records(self, picks=(), certificates=(), measured_picks=()):
        """Commit an upload from each node of `picks`, and `certificates` from node 0, without HTTP."""
        node_picks = {0: []}
        for pick in picks:
            node_picks.setdefault(pick.node_index, []).append(pick)
        measurements = defaultdict(list)
        for measured in measured_picks:
            node_picks.setdefault(measured.pick.node_index, [])
            measurements[measured.pick.node_index].append(build_measurements(measured))
        with open_database(self.config) as database:
            cursors = {status.node_index: status.cursor for status in database.read(select_node_statuses)}
            uploads = {
                index: Upload(
                    cursors.get(index, Cursor()),
                    None,
                    items,
                    () if index else certificates,
                    measurements=measurements[index],
                )
                for index, items in node_picks.items()
            }
            ingest_uploads(database, self.roster, uploads)

    def ingest_health(self, node_indexes, health):
        """Commit the first upload of each of `node_indexes`, which has `health` and no picks."""
        with open_database(self.config) as database:
            uploads = dict.fromkeys(node_indexes, Upload(Cursor(), None, health=health))
            ingest_uploads(database, self.roster, uploads)

    def review_picks(self, now=None):
        """Do the work of the review process at time `now`, which defaults to a minute from now."""
        with open_database(self.config) as database:
            reviewer = Reviewer(database)
            while reviewer.review_due_windows(self.roster, now or time.time() + 60):
                pass

    @contextlib.asynccontextmanager
    async def serve_catalog(self):
        task = asyncio.create_task(run_catalog(self.config))

        async def is_started():
            return task.result() if task.done() else await self.is_healthy()

        try:
            await wait_until(is_started)
            yield self
        finally:
            await cancel_task(task)

    async def is_healthy(self):
        with contextlib.suppress(aiohttp.ClientError):
            return (await self.send_request("/health"))[0] == 200

    async def send_request(self, path, body=None, token=None):
        """Return the status and body of a GET, or of a POST if `body` is given."""
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        method = "GET" if body is None else "POST"
        async with aiohttp.request(method, self.url + path, data=body, headers=headers) as response:
            return response.status, await response.read()

    async def fetch_json(self, path, token=None):
        status, body = await self.send_request(path, token=token)
        assert status == 200, body
        return msgspec.json.decode(body)

    async def fetch_pick_keys(self, **filters):
        """Return the sorted node ID and sequence of each pick in the catalog."""
        rows = await asyncio.to_thread(lambda: list(client.fetch_picks(self.url, OPERATOR_TOKEN, **filters)))
        return sorted((row.node_id, row.sequence) for row in rows)

    def get_pick_keys(self, picks):
        return sorted((self.roster.get_node_id(pick.node_index), pick.sequence) for pick in picks)

    async def fetch_ingest_count(self, kind, outcome):
        prefix = f'quakemesh_catalog_ingest_total{{kind="{kind}",outcome="{outcome}"}} '
        lines = (await self.send_request("/metrics"))[1].decode().splitlines()
        return sum(float(line.removeprefix(prefix)) for line in lines if line.startswith(prefix))

    def encode_records(self, node_index, **records):
        """Return the node's next upload. `records` are fields of `Upload`."""
        upload = Upload(self._cursors.get(node_index, Cursor()), next(self.sequences), **records)
        return UPLOADS.encode_request(self.keys[node_index], node_index, upload)

    async def post_upload(self, plaintext):
        """Encrypt and send `plaintext`. Return the status and the receipt, or the text of a refusal."""
        body, box = encrypt_request(self.roster.catalog_key, plaintext)
        status, response = await self.send_request(UPLOAD_PATH, body)
        return status, UPLOADS.decode_response(decrypt_response(box, response)) if status == 200 else response

    async def upload_records(self, node_index, **records):
        status, receipt = await self.post_upload(self.encode_records(node_index, **records))
        assert status == 200, receipt
        self._cursors[node_index] = receipt.cursor
        return receipt

    def create_uploader(self, node_index):
        return Uploader(self.url, node_index, self.keys[node_index], partial(bytes, self.roster.catalog_key))
