"""`deploy/first-boot.sh`, with a real registrar and `quakemesh enroll`."""

import asyncio
import shutil

import pytest

from quakemesh.administration.join.boot_file import BOOT_FILE_NAME, CODE_PLACEHOLDER, format_boot_file
from quakemesh.administration.registrar import run_registrar
from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.node.config import NodeConfig
from quakemesh.protocol.keys import read_signing_key
from support.administration.join import (
    Machine,
    build_submission,
    enable_join_page,
    post_application,
    read_rows,
)
from support.administration.organizer import NODE_IDS, Organizer, run_server
from support.administration.pilot import Pilot
from support.commands import run_command
from support.waiting import wait_until

ENABLE_CALL = "systemctl --quiet enable quakemesh-node"
SENSOR_TABLE = '[sensor]\nkind = "adxl355"\n'


@pytest.fixture
def content(organizer):
    template = format_boot_file(organizer.network.settings.registrar.url)
    return template.replace(CODE_PLACEHOLDER, organizer.invite_member("home-0"))


@pytest.fixture
def machine(organizer, content):
    machine = Machine(organizer.root / "machine")
    (machine.boot_directory / BOOT_FILE_NAME).write_text(content)
    return machine


async def test_node_enrolls_and_its_code_is_erased_and_unusable(organizer, url, machine, content):
    machine.copy_boot_file(organizer.network.settings.registrar.url, f"#{20 * 'A'}")
    renamed_file = machine.boot_directory / "quakemesh-join (1).toml.txt"
    renamed_file.write_text(content, "utf-8-sig", newline="\r\n")
    assert await asyncio.to_thread(machine.run_first_boot) == 0
    assert [path.name for path in machine.boot_directory.iterdir()] == ["quakemesh-join.log"]
    assert machine.read_log().startswith("Enrolled as home-0") and ENABLE_CALL in machine.list_calls()
    assert content.split('"')[-2] not in machine.read_log()

    clone = Machine(organizer.root / "clone")
    (clone.boot_directory / BOOT_FILE_NAME).write_text(content)
    assert await asyncio.to_thread(clone.run_first_boot) == 1
    assert "already used on another machine" in clone.read_log() and clone.list_calls() == []


async def test_applicant_becomes_a_peer_of_a_running_network(organizer):
    url, pilot, root = enable_join_page(organizer.network), Pilot(organizer), organizer.root
    try:
        await pilot.start(NODE_IDS[:5])
        _, node_id = await post_application(url, build_submission())
        organizer.run_command("approve", node_id)
        organizer.run_command("invite", node_id, "--output", root / "codes.csv")
        machine = Machine(root / node_id)
        machine.copy_boot_file(
            organizer.network.settings.registrar.url, read_rows(root / "codes.csv")[0]["link"]
        )
        assert await asyncio.to_thread(machine.run_first_boot) == 0
        pilot.configure_node(node_id)
        await wait_until(lambda: "to publish" not in organizer.run_command("list"))
        await pilot.start_nodes([node_id])
        await pilot.wait_for_roster([node_id, *NODE_IDS[:5]])
        assert organizer.read_roster().find_index_by_id(node_id) == 6
    finally:
        await pilot.stop()


async def test_interrupted_first_boot_is_completed_by_the_next(organizer, url, machine):
    machine.install_program("systemctl", "kill -KILL $PPID")
    assert await asyncio.to_thread(machine.run_first_boot) == -9
    key = (machine.node_directory / "member.key").read_bytes()
    machine.install_program("systemctl")
    assert await asyncio.to_thread(machine.run_first_boot) == 0
    assert ENABLE_CALL in machine.list_calls() and (machine.node_directory / "member.key").read_bytes() == key


async def test_power_cut_during_the_erasure_of_the_file_leaves_an_enrolled_card(url, machine):
    machine.install_program("shred", 'echo "random bytes" >"$3"; kill -KILL $PPID')
    assert await asyncio.to_thread(machine.run_first_boot) == -9
    machine.install_program("shred", 'rm "$3"')
    assert await asyncio.to_thread(machine.run_first_boot) == 0
    assert machine.read_log().startswith("Enrolled as home-0")
    assert [path.name for path in machine.boot_directory.iterdir()] == ["quakemesh-join.log"]


async def test_card_of_another_network_joins_the_new_one_and_keeps_its_sensor(
    organizer, url, machine, content
):
    assert await asyncio.to_thread(machine.run_first_boot) == 0
    with (config_file := machine.node_directory / "node.toml").open("a") as file:
        file.write(SENSOR_TABLE)
    previous = read_toml(config_file, NodeConfig)

    organizer.register_members(*NODE_IDS[1:5])
    organizer.publish_roster()
    organizer.rotate_key("backup")
    (machine.boot_directory / BOOT_FILE_NAME).write_text(content)
    assert await asyncio.to_thread(machine.run_first_boot) == 0
    assert read_toml(config_file, NodeConfig) == previous

    (root := organizer.root / "second").mkdir()
    settings = (second := Organizer(root)).network.settings
    machine.copy_boot_file(settings.registrar.url, f"#{second.invite_member('home-1')}")
    async with run_server(run_registrar(second.network), settings.registrar.url):
        assert await asyncio.to_thread(machine.run_first_boot) == 0
    second.register_members("home-0", *NODE_IDS[2:5])
    config, member = read_toml(config_file, NodeConfig), second.publish_roster().get_member(0)
    assert (config.mesh.network_key, config.catalog_url) == (settings.network_key, settings.catalog_url)
    assert (config.mesh.registrar_url, config.mesh.port) == (settings.registrar.url, member.address[1])
    assert bytes(read_signing_key(config.mesh.key_file).verify_key) == member.public_key
    assert config.sensor == previous.sensor is not None
    old_paths, new_paths = (
        {item.data_directory, item.mesh.roster_file, item.mesh.peers_file, item.mesh.epochs_file}
        for item in (previous, config)
    )
    assert old_paths.isdisjoint(new_paths)


async def test_copies_of_a_card_enroll_after_a_failed_attempt_of_the_original(organizer, machine):
    assert machine.run_first_boot() == 1
    registrar_url = organizer.network.settings.registrar.url
    async with run_server(run_registrar(organizer.network), registrar_url):
        for node_id in NODE_IDS[1:3]:
            shutil.copytree(machine.node_directory, organizer.root / node_id)
            assert "Enrolled" in await organizer.enroll_machine(node_id, organizer.invite_member(node_id))
            assert [path.name for path in (organizer.root / node_id).glob("*.key")] == ["member.key"]


def test_file_is_kept_while_the_registrar_is_down(machine, content):
    assert machine.run_first_boot() == 1
    assert "no valid answer" in machine.read_log() and machine.list_calls() == []
    assert (machine.boot_directory / BOOT_FILE_NAME).read_text() == content


async def test_sensor_setup_is_repeated_at_each_boot_until_it_succeeds(url, machine):
    assert await asyncio.to_thread(machine.run_first_boot) == 0
    assert "No sensor is set up" in machine.read_log()
    config_file = machine.node_directory / "node.toml"
    machine.install_program("quakemesh", f"echo '{SENSOR_TABLE}' >>'{config_file}'; echo \"$@\"")
    for _ in range(2):
        assert machine.run_first_boot() == 0
    assert machine.read_log().splitlines()[1:] == ["sensor setup"]
    assert config_file.read_text().count(SENSOR_TABLE) == 1
    assert machine.list_calls()[3:] == [
        "raspi-config nonint do_i2c 0",
        "systemctl --no-block try-restart quakemesh-node",
    ]


@pytest.mark.parametrize(
    ("text", "arguments", "message"),
    [
        ("<html>", (), "quakemesh-join.toml: "),
        ('registrar_url = "http://127.0.0.1:1"', (), "missing required field `code`"),
        ('registrar_url = "http://127.0.0.1:1"\ncode = "ABC"', (), "expected 20"),
        ("", ("http://127.0.0.1:1", "CODE"), "either URL and CODE, or --file"),
    ],
)
def test_invalid_boot_file_is_named(tmp_path, text, arguments, message):
    (path := tmp_path / BOOT_FILE_NAME).write_text(text)
    with pytest.raises(InputError, match=message):
        run_command("enroll", *arguments, "--file", path, "--directory", tmp_path)
