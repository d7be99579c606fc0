import aiohttp

from quakemesh.administration.enrollment_protocol import ENROLLMENT_PATH
from quakemesh.administration.registrar import run_registrar
from quakemesh.protocol.reachability import ADDRESS_REPORT_PATH, PORT_PROBE_PATH
from quakemesh.protocol.roster_transfer import ROSTER_PATH
from quakemesh.protocol.upload import UPLOAD_PATH
from support.administration.organizer import Organizer, run_server
from support.catalog.network import Network

DEEP_ARRAY = b"\x91" * 3000
MALFORMED_BODIES = [
    b"",
    b"\xc1",
    b"\x81\xa1\xff\x00",
    b"\xdd\xff\xff\xff\xff",
    DEEP_ARRAY,
    b"\x81\xa1x" + DEEP_ARRAY,
    b"\x92\x93\xc4\x20" + bytes(32) + b"\x90" + DEEP_ARRAY,
]


async def assert_bodies_are_refused(url):
    for body in MALFORMED_BODIES:
        async with aiohttp.request("POST", url, data=body) as response:
            assert 400 <= response.status < 500, (url, body[:40])


async def test_catalog_refuses_malformed_bodies(tmp_path):
    async with Network(tmp_path).serve_catalog() as network:
        for path in (UPLOAD_PATH, ROSTER_PATH):
            await assert_bodies_are_refused(network.url + path)


async def test_registrar_refuses_malformed_bodies(tmp_path):
    network = Organizer(tmp_path).network
    async with run_server(run_registrar(network), url := network.settings.registrar.url):
        for path in (ENROLLMENT_PATH, PORT_PROBE_PATH, ADDRESS_REPORT_PATH):
            await assert_bodies_are_refused(url + path)
