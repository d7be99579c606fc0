"""Web Push with only the files that `network create` and `enroll` write."""

import shutil
import time

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace
from nacl.secret import SecretBox

from quakemesh.administration.enrollment import ensure_member_key
from quakemesh.administration.enrollment_protocol import (
    ENROLLMENT_PATH,
    EnrollmentRequest,
    derive_code_keys,
    encrypt_message,
)
from quakemesh.administration.registrar import run_registrar
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.server import run_catalog
from quakemesh.errors import InputError, VerificationError
from quakemesh.formats.toml_file import read_toml
from quakemesh.gateway.config import read_gateway_config
from quakemesh.gateway.push.subscriptions import PushSubscription, SubscriptionStore
from quakemesh.gateway.push.vapid import VapidSigner
from quakemesh.protocol.token_encryption import CLOCK_TOLERANCE_S, create_authorization, verify_authorization
from support.administration.organizer import NODE_IDS, PASSPHRASE_INPUT, run_server
from support.gateway.push_devices import Device, read_subscriptions
from support.ports import find_free_port


async def enroll_gateway(organizer, name):
    organizer.run_command("add-gateway", name, f"127.0.0.1:{find_free_port()}")
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        await organizer.enroll_machine(name, organizer.invite_member(name))
    return read_gateway_config(organizer.root / name / "gateway.toml").push


def publish_to_gateways(organizer, *names):
    organizer.register_members(*NODE_IDS[:5])
    organizer.publish_roster()
    for name in names:
        shutil.copy(organizer.directory / "roster.bin", organizer.root / name)


def run_network_catalog(organizer):
    config = read_toml(organizer.directory / "catalog.toml", CatalogConfig)
    return run_server(run_catalog(config), organizer.network.settings.catalog_url)


async def test_gateways_share_one_key_that_outlasts_a_rotation_and_a_restore(organizer):
    first = await enroll_gateway(organizer, "first")
    organizer.register_members(*NODE_IDS[:5])
    organizer.publish_roster()
    organizer.rotate_key("network.backup")
    lost_directory = organizer.directory.rename(organizer.root / "lost")
    organizer.restore_backup(organizer.root / "network.backup", lost_directory / "roster.bin")
    second = await enroll_gateway(organizer, "second")
    assert VapidSigner(first).public_key == VapidSigner(second).public_key
    assert second.key_file.stat().st_mode & 0o077 == 0


async def test_used_code_and_public_key_reveal_no_push_credentials(organizer):
    organizer.run_command("add-gateway", "gateway", "127.0.0.1:7460")
    code, url = organizer.invite_member("gateway"), organizer.network.settings.registrar.url
    code_id, secret = derive_code_keys(code)
    async with run_server(run_registrar(organizer.network), url):
        await organizer.enroll_machine("gateway", code)
        request = EnrollmentRequest(ensure_member_key(organizer.root / "gateway"), 7460, False)
        body = code_id + encrypt_message(secret, request)
        async with aiohttp.request("POST", url + ENROLLMENT_PATH, data=body, raise_for_status=True) as reply:
            plaintext = SecretBox(secret).decrypt(await reply.read())
    push = read_gateway_config(organizer.root / "gateway/gateway.toml").push
    assert push.key_file.read_bytes() not in plaintext


async def test_node_gets_no_push_credentials(organizer):
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        await organizer.enroll_machine("node", organizer.invite_member("home-0"))
    assert sorted(path.name for path in (organizer.root / "node").iterdir()) == ["member.key", "node.toml"]
    assert "push" not in (organizer.root / "node/node.toml").read_text()


async def test_network_without_a_push_key_enrolls_gateways_without_push(organizer):
    (organizer.directory / "vapid.pem").unlink()
    organizer.run_command("backup", organizer.root / "network.backup", standard_input=PASSPHRASE_INPUT)
    assert await enroll_gateway(organizer, "gateway") is None


async def test_enrollment_keeps_another_push_key(organizer):
    (key_file := organizer.root / "gateway/vapid.pem").parent.mkdir()
    key_file.write_text("another key")
    with pytest.raises(ExceptionGroup) as error:
        await enroll_gateway(organizer, "gateway")
    assert error.group_contains(InputError, match="not this network's push key")
    assert key_file.read_text() == "another key"


async def test_settings_that_are_appended_by_hand_work_beside_the_generated_ones(organizer):
    enrolled, token = await enroll_gateway(organizer, "gateway"), "a-token-made-by-hand"
    publish_to_gateways(organizer, "gateway")
    catalog_file, gateway_file = organizer.directory / "catalog.toml", organizer.root / "gateway/gateway.toml"
    catalog_file.write_text(f'{catalog_file.read_text()}gateway_token = "{token}"\n')
    table = f'key_file = "vapid.pem"\ncontact = "mailto:a@example.org"\ncatalog_token = "{token}"'
    gateway_file.write_text(
        f'{gateway_file.read_text()}[push]\n{table}\ncatalog_url = "{enrolled.catalog_url}"'
    )
    configured = read_gateway_config(gateway_file).push
    assert configured.catalog_token == token
    async with run_server(run_catalog(read_toml(catalog_file, CatalogConfig)), enrolled.catalog_url):
        assert await read_subscriptions(configured) == await read_subscriptions(enrolled) == []
        assert await read_subscriptions(replace(configured, mesh=None)) == []


async def test_chained_gateway_without_a_token_is_refused_with_the_cause(organizer):
    await enroll_gateway(organizer, "gateway")
    (path := organizer.root / "gateway/gateway.toml").write_text(
        f'[upstream]\nurls = ["http://127.0.0.1:1"]\nnetwork_key = "{organizer.network.settings.network_key}"'
    )
    with pytest.raises(InputError, match=r"push\.toml: a chained gateway needs the catalog's gateway_token"):
        read_gateway_config(path)


async def test_only_unrevoked_gateways_read_or_change_subscriptions(organizer):
    kept, stolen = [await enroll_gateway(organizer, name) for name in ("kept", "stolen")]
    publish_to_gateways(organizer, "kept", "stolen")
    subscription = Device("https://push.example.org/resident").subscription
    async with run_network_catalog(organizer):
        await SubscriptionStore(stolen).save_subscription(PushSubscription(**subscription))
    organizer.run_command("revoke", "stolen")
    organizer.rotate_key("network.backup")
    node = replace(kept, mesh=replace(kept.mesh, key_file=organizer.root / NODE_IDS[0] / "member.key"))
    # Earlier releases gave every gateway the token in this file.
    (organizer.directory / "gateway.token").write_text(shared_token := "the-token-of-all-gateways")
    async with run_network_catalog(organizer):
        for config in (stolen, node, replace(stolen, mesh=None, catalog_token=shared_token)):
            with pytest.raises(aiohttp.ClientResponseError, match="401"):
                await read_subscriptions(config)
            with pytest.raises(aiohttp.ClientResponseError, match="401"):
                await SubscriptionStore(config).delete_subscription(subscription["endpoint"])
        # It has not received the rotated roster yet, and its push.toml is of an earlier release.
        assert await read_subscriptions(replace(kept, catalog_token=shared_token)) == [subscription]


async def test_gateway_reads_subscriptions_once_it_has_its_first_roster(organizer):
    store = SubscriptionStore(await enroll_gateway(organizer, "gateway"))
    publish_to_gateways(organizer)
    async with run_network_catalog(organizer):
        with pytest.raises(aiohttp.ClientError, match=r"cannot read .*roster\.bin"):
            await anext(store.read_pages([0], 1))
        shutil.copy(organizer.directory / "roster.bin", organizer.root / "gateway")
        assert [page async for page in store.read_pages([0], 1)] == [[]]


@pytest.mark.parametrize("is_chained", [False, True])
async def test_subscriptions_cross_the_internet_encrypted_without_tls(organizer, is_chained):
    async def forward_request(request):
        """The header makes the catalog see a client with a public address."""
        body = await request.read()
        headers = {"Authorization": request.headers["Authorization"], "X-Forwarded-For": "8.8.8.8"}
        url = config.catalog_url + request.path_qs
        async with aiohttp.request(request.method, url, data=body, headers=headers) as response:
            content = await response.read()
        traffic.extend(repr(request.raw_headers).encode() + body + content)
        return web.Response(status=response.status, body=content)

    config, traffic = await enroll_gateway(organizer, "gateway"), bytearray()
    publish_to_gateways(organizer, "gateway")
    config = replace(config, catalog_token="a-token-made-by-hand", mesh=None if is_chained else config.mesh)
    catalog_config = read_toml(organizer.directory / "catalog.toml", CatalogConfig)
    catalog = run_catalog(replace(catalog_config, gateway_token=config.catalog_token))
    subscription = Device("https://push.example.org/secret-endpoint").subscription
    async with run_server(catalog, config.catalog_url), RawTestServer(forward_request) as proxy:
        remote_config = replace(config, catalog_url=str(proxy.make_url("/")))
        await SubscriptionStore(remote_config).save_subscription(PushSubscription(**subscription))
        assert await read_subscriptions(remote_config) == [subscription]
        with pytest.raises(aiohttp.ClientResponseError, match="401"):
            await read_subscriptions(replace(remote_config, mesh=None, catalog_token="another-token"))
        await SubscriptionStore(remote_config).delete_subscription(subscription["endpoint"])
        assert await read_subscriptions(remote_config) == []
    assert b"secret-endpoint" not in traffic and config.catalog_token.encode() not in traffic


@pytest.mark.parametrize(
    ("method", "path", "age_s", "message"),
    [
        ("DELETE", "/a", 0, "another request"),
        ("GET", "/b", 0, "another request"),
        ("GET", "/a", CLOCK_TOLERANCE_S + 1, "clock differs"),
    ],
)
def test_recorded_authorization_fits_no_other_request(method, path, age_s, message):
    authorization, box = create_authorization("token", "GET", "/a", now := time.time())
    assert bytes(verify_authorization("token", "GET", "/a", now, authorization)) == bytes(box)
    with pytest.raises(VerificationError, match=message):
        verify_authorization("token", method, path, now + age_s, authorization)
