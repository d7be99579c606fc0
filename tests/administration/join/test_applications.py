"""Submitting applications to the registrar, and the organizer's decisions."""

import asyncio
import contextlib
import shutil
import sqlite3

import aiohttp
import pytest

from quakemesh.administration.join import applications, routes
from quakemesh.administration.registrar import run_registrar
from quakemesh.errors import InputError
from support.administration.join import build_submission, enable_join_page, post_application, read_rows
from support.administration.organizer import NODE_IDS, PASSPHRASE_INPUT, is_healthy, run_server
from support.processes import COMMAND, kill_process, start_process
from support.waiting import wait_until


async def submit_applications(url, *submissions):
    results = [await post_application(url, submission) for submission in submissions]
    assert {status for status, _ in results} == {201}, results
    return [node_id for _, node_id in results]


def list_ids(organizer, state="pending"):
    lines = organizer.run_command("applications", "--state", state).splitlines()
    return [line.split()[0] for line in lines if line.startswith("host-")]


def get_station(organizer, node_id):
    with organizer.network.open_registry() as registry:
        return registry.find_by_id(node_id).station


async def test_network_without_a_join_table_has_no_page(organizer):
    base_url = organizer.network.settings.registrar.url
    async with run_server(run_registrar(organizer.network), base_url):
        assert (await post_application(f"{base_url}/join", build_submission()))[0] == 404
        async with aiohttp.request("GET", f"{base_url}/join/") as response:
            assert response.status == 404
    assert "The join page is off" in organizer.run_command("applications")


@pytest.mark.parametrize(
    ("settings", "url", "message"),
    [
        ("", "quake.example.org/join", "url is 'quake.example.org/join'"),
        ("", "https://quake.example.org", "expected one such as"),
        ('tile_url = "https://tiles.example.org/"', None, "tile_url is"),
        ('tile_url = "https://a; script-src */{z}/{x}/{y}"', None, "tile_url is"),
        ("radius = 3", None, "unknown field `radius`"),
    ],
)
def test_invalid_join_table_is_named(organizer, settings, url, message):
    with pytest.raises(InputError, match=message):
        enable_join_page(organizer.network, settings, url)


async def test_invalid_applications_get_their_cause_and_are_not_stored(organizer, url):
    for fields, expected_status, expected_text in [
        ({"name": " \u202e\x1b "}, 400, "name is empty"),
        ({"contact": ""}, 400, "contact is empty"),
        ({"contact": "Ana"}, 400, "neither an e-mail address nor a phone number"),
        ({"contact": "ana@example"}, 400, "neither an e-mail address nor a phone number"),
        ({"name": "n" * 101}, 400, "length <= 100"),
        ({"name": "\ud800"}, 400, "invalid application"),
        ({"note": "n" * 5000}, 413, "4096"),
        ({"latitude": "37.8"}, 400, "latitude"),
        ({"latitude": float("nan")}, 400, "invalid application"),
        ({"latitude": -122.2, "longitude": 37.8}, 400, "latitude"),
        ({"longitude": 122.2}, 422, "the limit is 50 km"),
        ({"elevation_m": 1e5}, 400, "elevation_m"),
        ({"node_id": "home-0"}, 400, "unknown field"),
    ]:
        status, text = await post_application(url, build_submission(**fields))
        assert (status, expected_text in text) == (expected_status, True), (fields, text)
    for body in (b"", b"[" * 4000, b'{"name": "\xff"}'):
        headers = {"Content-Type": "application/json"}
        assert (await post_application(url, data=body, headers=headers))[0] == 400
    assert (await post_application(url, data="{}"))[0] == 415
    assert list_ids(organizer) == []


@pytest.mark.parametrize("settings", ["is_open = false"])
async def test_closed_page_accepts_nothing(url):
    assert (await post_application(url, build_submission()))[0] == 403


async def test_repeated_submission_is_one_application(organizer, url):
    results = await asyncio.gather(*(post_application(url, build_submission()) for _ in range(5)))
    assert set(results) == {(201, *list_ids(organizer))}


async def test_repeat_from_the_same_building_is_one_application_and_undoes_a_rejection(organizer, url):
    first, *others = [build_submission(latitude=latitude) for latitude in (37.81, 37.81004, 37.811)]
    node_ids = await submit_applications(url, first, *others, build_submission(note="the second floor"))
    assert node_ids[0] == node_ids[1] and len(list_ids(organizer)) == 3
    organizer.run_command("reject", "--all")
    assert await submit_applications(url, first) == list_ids(organizer) == node_ids[:1]


async def test_former_host_can_apply_again(organizer, url):
    (former_id,) = await submit_applications(url, build_submission())
    organizer.run_command("approve", former_id)
    assert await submit_applications(url, build_submission()) == [former_id]
    organizer.run_command("revoke", former_id)
    assert await submit_applications(url, build_submission()) == list_ids(organizer) != [former_id]


async def test_rates_are_limited_for_each_client_and_in_total(organizer, monkeypatch):
    monkeypatch.setattr(routes, "APPLICATIONS_PER_HOUR_MAX", 5)
    url = enable_join_page(organizer.network, "client_applications_per_hour = 2")
    clients = [*3 * ["192.0.2.1"], "2001:db8::1", "2001:db8::2", "2001:db8::3", "192.0.2.2", "192.0.2.3"]
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        results = [
            await post_application(url, build_submission(index), headers={"X-Forwarded-For": client})
            for index, client in enumerate(clients)
        ]
    assert [status for status, _ in results] == [201, 201, 429, 201, 201, 429, 201, 429]
    assert len(list_ids(organizer)) == 5


async def test_pending_and_rejected_applications_are_bounded(organizer, url, monkeypatch):
    monkeypatch.setattr(applications, "PENDING_COUNT_MAX", 3)
    monkeypatch.setattr(applications, "REJECTED_COUNT_MAX", 2)
    first_ids = await submit_applications(url, *map(build_submission, range(3)))
    assert (await post_application(url, build_submission(3)))[0] == 503
    assert await post_application(url, build_submission(0)) == (201, first_ids[0])
    organizer.run_command("reject", "--all")
    approved_id = list_ids(organizer, "rejected")[0]
    organizer.run_command("approve", approved_id)
    later_ids = await submit_applications(url, *map(build_submission, range(3, 6)))
    organizer.run_command("reject", *later_ids[:2])
    states = [list_ids(organizer, state) for state in ("approved", "rejected", "pending")]
    assert states == [[approved_id], later_ids[:2], later_ids[2:]]


async def test_text_stays_text_in_the_terminal_and_in_files(organizer, url):
    name, note = (
        '=HYPERLINK("x")',
        "\x1b[2J\x9b\u202ea\r\nhost-forged [bold]b;=1+1,'); DROP TABLE members; می\u200cرود",
    )
    await submit_applications(url, build_submission(name=name, contact="+1 555 0100", note=note))
    expected_note = "[2Ja host-forged [bold]b; =1+1,'); DROP TABLE members; می\u200cرود"
    assert organizer.run_command("applications").splitlines()[1].endswith(expected_note)
    organizer.run_command("applications", "--output", path := organizer.root / "applications.csv")
    organizer.run_command("approve", "--file", path)
    organizer.run_command("invite", "--output", codes_file := organizer.root / "codes.csv")
    for row in (read_rows(path)[0], read_rows(codes_file)[-1]):
        assert (row["name"], row["contact"]) == (f"'{name}", "'+1 555 0100")
    assert (read_rows(path)[0]["note"], path.stat().st_mode & 0o777) == (expected_note, 0o600)
    assert "HYPERLINK" not in organizer.run_command("history") + organizer.run_command("list")


@pytest.mark.parametrize("row_count", [1, 3])
async def test_wrong_correction_is_refused_in_a_network_without_members(organizer, url, row_count):
    organizer.run_command("revoke", *NODE_IDS)
    node_ids = await submit_applications(url, *map(build_submission, range(row_count)))
    path = organizer.root / "selected.csv"
    unedited_rows = "".join(f"{node_id},,\n" for node_id in node_ids[1:])
    path.write_text(f"node_id,latitude,longitude\n{node_ids[0]},37.9,122.3\n{unedited_rows}")
    with pytest.raises(InputError, match=r"Did you mean 37\.9, -122\.3"):
        organizer.run_command("approve", "--file", path)
    assert list_ids(organizer) == node_ids
    assert f"Members added: {row_count}" in organizer.run_command(
        "approve", "--file", path, "--allow-distant"
    )


async def test_edited_spreadsheet_approves_its_rows_with_their_corrections(organizer, url):
    node_ids = await submit_applications(url, *map(build_submission, range(3)))
    path = organizer.root / "selected.csv"
    header = "Good hosts\r\n\r\nNode ID;Latitude;Longitude;Elevation (m)\r\n"
    for rows, message in [
        (f"{node_ids[0]};;;\r\nhost-0;;;", "row 5: no application has node_id 'host-0'"),
        (f"{node_ids[0]};;;\r\n{node_ids[1]};37,9;122,3;", "Did you mean 37.9, -122.3"),
        (f"{node_ids[0]};;;\r\n{node_ids[0]};37,9;;", "another position in an earlier row"),
        ("", "no application rows"),
    ]:
        path.write_text(header + rows, "utf-8-sig")
        with pytest.raises(InputError, match=message):
            organizer.run_command("approve", "--file", path)
        assert list_ids(organizer) == node_ids
    path.write_text(f"{header}{node_ids[0].upper()};;;\r\n;;;\r\n{node_ids[1]};37,9;-122,3;55", "utf-8-sig")
    assert "Members added: 2" in organizer.run_command("approve", "--file", path)
    assert "Already approved, and not changed: 2" in organizer.run_command("approve", "--file", path)
    first, second = (get_station(organizer, node_id) for node_id in node_ids[:2])
    assert (first.latitude, second.latitude, second.longitude, second.elevation_m) == (
        37.81,
        37.9,
        -122.3,
        55,
    )
    with pytest.raises(InputError, match="already a member"):
        organizer.run_command("reject", node_ids[2], node_ids[0])
    assert list_ids(organizer) == node_ids[2:]


async def test_hosts_of_one_building_share_a_site(organizer, url):
    positions = [(37.8201, -122.22), (37.9, -122.3), (37.9002, -122.3), (37.9006, -122.3)]
    submissions = [
        build_submission(index, latitude=north, longitude=east)
        for index, (north, east) in enumerate(positions)
    ]
    node_ids = await submit_applications(url, *submissions)
    organizer.run_command("approve", "--all", "--yes")
    stations = [get_station(organizer, node_id) for node_id in node_ids]
    assert (stations[0].site_id, stations[0].elevation_m) == ("site-4", 40)
    assert stations[1].site_id == stations[2].site_id != stations[3].site_id


async def test_neighbor_of_a_member_that_a_restore_recovered_shares_its_site(organizer):
    url, root = enable_join_page(organizer.network), organizer.root
    organizer.run_command("backup", root / "backup", standard_input=PASSPHRASE_INPUT)
    submissions = [
        build_submission(index, latitude=latitude, longitude=-122.3004)
        for index, latitude in enumerate((37.90049, 37.90052, 37.90085, 37.90075))
    ]
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        node_ids = await submit_applications(url, *submissions)
    organizer.run_command("approve", node_ids[0])
    organizer.register_members(node_ids[0], *NODE_IDS[:4])
    organizer.publish_roster()
    shutil.move(organizer.directory, root / "lost")
    organizer.restore_backup(root / "backup", root / "lost/roster.bin")
    organizer.run_command("approve", "--all", "--yes")
    site_ids = [get_station(organizer, node_id).site_id for node_id in node_ids]
    assert site_ids[0] == site_ids[1] != site_ids[2] == site_ids[3]


async def test_application_that_arrives_during_the_confirmation_is_not_approved(organizer, url, monkeypatch):
    def submit_late_application(*_arguments, **_options):
        with organizer.network.open_registry() as registry:
            registry.applications.add_submission(applications.Submission(**build_submission(1)))

    shown_ids = await submit_applications(url, build_submission())
    monkeypatch.setattr("typer.confirm", submit_late_application)
    organizer.run_command("approve", "--all")
    assert (list_ids(organizer, "approved"), len(list_ids(organizer))) == (shown_ids, 1)


def test_erased_contacts_leave_the_registry_file(organizer):
    with organizer.network.open_registry() as registry:
        submissions = (applications.Submission(**build_submission(index)) for index in range(300))
        node_ids = list(map(registry.applications.add_submission, submissions))
    organizer.run_command("reject", *node_ids[::3])
    organizer.run_command("approve", node_ids[0])
    with pytest.raises(InputError, match="copy_directory"):
        organizer.run_command("erase", *node_ids[::2])
    enable_join_page(organizer.network)
    organizer.run_command("erase", *node_ids[::2])
    assert node_ids[0] in organizer.run_command("list")
    content = organizer.network.registry_file.read_bytes()
    assert [index for index in range(300) if f"host{index}@".encode() in content] == list(range(1, 300, 2))


async def test_restore_keeps_the_applications_and_recovers_later_approvals_from_the_roster(organizer):
    url, root = enable_join_page(organizer.network), organizer.root
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        node_ids = await submit_applications(url, *map(build_submission, range(4)))
    organizer.run_command("approve", node_ids[0])
    organizer.run_command("reject", node_ids[1])
    organizer.run_command("backup", root / "backup", standard_input=PASSPHRASE_INPUT)
    organizer.run_command("approve", node_ids[2])
    organizer.register_members(node_ids[2], *NODE_IDS[:4])
    organizer.publish_roster()
    shutil.move(organizer.directory, root / "lost")
    organizer.restore_backup(root / "backup", root / "lost/roster.bin")
    states = [list_ids(organizer, state) for state in ("approved", "rejected", "pending")]
    assert states == [[node_ids[0], node_ids[2]], [node_ids[1]], [node_ids[3]]]
    organizer.run_command("invite", node_ids[0], "--output", root / "codes.csv")
    assert read_rows(root / "codes.csv")[0]["contact"] == "host0@example.org"


async def test_applications_since_the_backup_outlive_the_disk_unless_they_were_erased(organizer):
    url, root = enable_join_page(organizer.network), organizer.root
    organizer.run_command("backup", root / "backup", standard_input=PASSPHRASE_INPUT)
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        node_ids = await submit_applications(url, *map(build_submission, range(3)))
    organizer.run_command("erase", node_ids[0])
    (organizer.network.settings.join.copy_directory / "host-damaged.json").write_bytes(b"\xff{")
    shutil.rmtree(organizer.directory)
    organizer.run_command("restore", root / "backup", "--no-roster", standard_input=PASSPHRASE_INPUT)
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        assert await submit_applications(url, build_submission(1)) == [node_ids[1]]
    assert sorted(list_ids(organizer)) == sorted(node_ids[1:])


async def test_application_is_not_confirmed_without_its_copy_and_a_new_disk_is_filled(organizer):
    url, directory = enable_join_page(organizer.network), organizer.network.settings.join.copy_directory
    directory.rmdir()
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        assert (await post_application(url, build_submission()))[0] == 503
    directory.mkdir()
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        assert [path.stem for path in directory.iterdir()] == list_ids(organizer) != []


async def test_registry_without_the_table_accepts_applications(organizer, url):
    with contextlib.closing(sqlite3.connect(organizer.network.registry_file, timeout=60)) as connection:
        connection.execute("DROP TABLE applications")
    assert await submit_applications(url, build_submission()) == list_ids(organizer)


async def test_failed_write_is_not_confirmed(organizer, url):
    with contextlib.closing(sqlite3.connect(organizer.network.registry_file, timeout=60)) as connection:
        connection.execute(
            "CREATE TRIGGER failure AFTER INSERT ON applications BEGIN SELECT RAISE(FAIL, ''); END"
        )
    assert await post_application(url, build_submission()) == (
        503,
        "the application was not saved; try later",
    )


async def test_killed_registrar_keeps_every_confirmed_application(organizer):
    url, confirmed_ids = enable_join_page(organizer.network), []
    process = await start_process(*COMMAND, "network", "serve", cwd=organizer.directory)

    async def submit_until_killed(index):
        with contextlib.suppress(aiohttp.ClientError):
            confirmed_ids.extend(await submit_applications(url, build_submission(index)))
            if len(confirmed_ids) == 10:
                process.kill()

    try:
        await wait_until(lambda: is_healthy(organizer.network.settings.registrar.url))
        await asyncio.gather(*map(submit_until_killed, range(30)))
    finally:
        await kill_process(process)
    assert len(confirmed_ids) >= 10 and set(confirmed_ids) <= set(list_ids(organizer))
