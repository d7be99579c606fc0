import time

import pytest

from quakemesh.administration import enrollment
from quakemesh.administration.enrollment_protocol import CODE_ID_BYTES
from quakemesh.administration.invitations import issue_codes
from quakemesh.administration.registrar import run_registrar
from quakemesh.errors import InputError
from quakemesh.formats.csv_table import read_table
from quakemesh.http.client import send_request
from quakemesh.protocol.keys import read_signing_key
from support.administration.organizer import NODE_IDS, run_server
from support.waiting import wait_until


@pytest.fixture(autouse=True)
async def registrar(organizer):
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        yield


async def test_bulk_codes_enroll_members_and_the_registrar_publishes_a_full_committee(organizer):
    codes_file = organizer.root / "codes.csv"
    organizer.run_command("invite", "--output", codes_file)
    codes = {
        row.get_text("node_id"): row.get_text("command").split()[-1]
        for row in read_table(codes_file, ["command"])
    }
    assert list(codes) == NODE_IDS
    assert codes_file.stat().st_mode & 0o077 == 0
    with pytest.raises(InputError, match="every member has a key or a valid code"):
        organizer.run_command("invite")

    for index, node_id in enumerate(NODE_IDS[:5]):
        output = await organizer.enroll_machine(node_id, codes[node_id], "--port", 9000 + index)
        assert f"Enrolled as {node_id}" in output

    async def is_published():
        return organizer.network.roster_file.exists()

    await wait_until(is_published)
    roster = organizer.read_roster()
    assert (roster.version, sorted(roster.initial_epoch.members)) == (1, [0, 1, 2, 3, 4])
    assert roster.get_address(3) == ("127.0.0.1", 9003)
    key = read_signing_key(organizer.root / "home-3/member.key")
    assert roster.get_public_key(3) == bytes(key.verify_key)


async def test_code_is_accepted_as_a_person_types_it(organizer):
    typed_code = organizer.invite_member("home-0").lower().translate(str.maketrans("01-", "ol "))
    assert "Enrolled as home-0" in await organizer.enroll_machine("first", typed_code)


async def test_code_survives_a_lost_response_but_works_on_only_one_machine(organizer, monkeypatch):
    def drop_response(*arguments, **options):
        send_request(*arguments, **options)
        raise TimeoutError

    code = organizer.invite_member("home-0")
    with monkeypatch.context() as patch, pytest.raises(InputError, match="safe to try again"):
        patch.setattr(enrollment, "send_request", drop_response)
        await organizer.enroll_machine("first", code, "--port", 9000)
    with pytest.raises(InputError, match="already used on another machine"):
        await organizer.enroll_machine("second", code)
    await organizer.enroll_machine("first", code)
    assert "\nport = 9000\n" in (organizer.root / "first/node.toml").read_text()


async def test_repeated_enrollment_keeps_the_edited_configuration(organizer):
    code, config_file = organizer.invite_member("home-0"), organizer.root / "first/node.toml"
    await organizer.enroll_machine("first", code)
    config_file.write_text("# edited")
    await organizer.enroll_machine("first", code)
    assert config_file.read_text() == "# edited"
    with pytest.raises(InputError, match="belongs to another member"):
        await organizer.enroll_machine("first", organizer.invite_member("home-1"))


async def test_invalid_codes_are_refused_with_their_cause(organizer):
    superseded_code, revoked_code = organizer.invite_member("home-0"), organizer.invite_member("home-1")
    valid_code = organizer.invite_member("home-0")
    organizer.run_command("revoke", "home-1")
    with organizer.network.open_registry("test") as registry:
        expired_code = issue_codes(registry, ["home-2"], time.time() - 1)["home-2"]
    for code, expected_message in (
        (superseded_code, "unknown"),
        (revoked_code, "unknown"),
        (expired_code, "expired"),
        (valid_code[:-1], "has 19 letters and digits"),
    ):
        with pytest.raises(InputError, match=expected_message):
            await organizer.enroll_machine("first", code)
    assert "enrolled" not in organizer.run_command("list")


async def test_response_from_a_server_that_lacks_the_code_is_not_trusted(organizer, monkeypatch):
    monkeypatch.setattr(enrollment, "send_request", lambda _url, body, _limit, **_: body[CODE_ID_BYTES:])
    with pytest.raises(InputError, match="malformed enrollment message"):
        await organizer.enroll_machine("first", organizer.invite_member("home-0"))
    assert not (organizer.root / "first/node.toml").exists()


async def test_running_registrar_follows_its_settings_file(organizer):
    settings_file = organizer.directory / "network.toml"
    settings_file.write_text(settings_file.read_text().replace("# gateway_urls", "gateway_urls"))
    await wait_until(lambda: organizer.network.settings.gateway_urls)
