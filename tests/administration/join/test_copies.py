"""Applications and their erasures, while either disk is unmounted, replaced or restored."""

import shutil
import tempfile
from pathlib import Path

import pytest

from quakemesh.administration.registrar import run_registrar
from quakemesh.errors import InputError
from support.administration.join import build_submission, enable_join_page, post_application
from support.administration.organizer import PASSPHRASE_INPUT, run_server


@pytest.fixture
def page_url(organizer):
    return enable_join_page(organizer.network)


@pytest.fixture
def copy_directory(organizer, page_url):
    return organizer.network.settings.join.copy_directory


@pytest.fixture
def second_disk(tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        if Path(directory).stat().st_dev == tmp_path.stat().st_dev:
            pytest.skip("/dev/shm is no other file system than that of the test")
        yield Path(directory)


async def run_registrar_with(organizer, *submissions):
    """Start the registrar, and return its answers to `submissions`."""
    network = organizer.network
    async with run_server(run_registrar(network), network.settings.registrar.url):
        return [await post_application(network.settings.join.url, item) for item in submissions]


async def submit_applications(organizer, count):
    return [
        node_id for _, node_id in await run_registrar_with(organizer, *map(build_submission, range(count)))
    ]


def restore_server(organizer):
    shutil.rmtree(organizer.directory)
    organizer.run_command(
        "restore", organizer.root / "backup", "--no-roster", standard_input=PASSPHRASE_INPUT
    )


def list_stored_names(directory):
    content = b"".join(path.read_bytes() for path in directory.iterdir() if path.is_file())
    return [index for index in range(3) if f"host{index}@".encode() in content]


async def test_nothing_is_confirmed_or_erased_while_the_disk_is_not_mounted(
    organizer, copy_directory, second_disk
):
    copy_directory.rmdir()
    copy_directory.symlink_to(second_disk)
    (node_id,) = await submit_applications(organizer, 1)
    copy_directory.unlink()
    copy_directory.mkdir()
    with pytest.raises(InputError, match="no disk is mounted"):
        organizer.run_command("erase", node_id)
    assert [status for status, _ in await run_registrar_with(organizer, build_submission(1))] == [503]
    assert list(copy_directory.iterdir()) == [] and node_id in organizer.run_command("applications")


async def test_outdated_second_disk_does_not_undo_an_erasure(organizer, copy_directory):
    node_ids = await submit_applications(organizer, 2)
    outdated_directory = shutil.copytree(copy_directory, organizer.root / "outdated")
    organizer.run_command("erase", node_ids[0])
    shutil.rmtree(copy_directory)
    outdated_directory.rename(copy_directory)
    await run_registrar_with(organizer)
    assert list_stored_names(copy_directory) == list_stored_names(organizer.directory) == [1]


@pytest.mark.parametrize("is_disk_replaced", [False, True])
async def test_restore_does_not_undo_an_erasure(organizer, copy_directory, is_disk_replaced):
    node_ids = await submit_applications(organizer, 2)
    organizer.run_command("backup", organizer.root / "backup", standard_input=PASSPHRASE_INPUT)
    organizer.run_command("erase", node_ids[0])
    if is_disk_replaced:
        shutil.rmtree(copy_directory)
        copy_directory.mkdir()
        await run_registrar_with(organizer)
    restore_server(organizer)
    assert node_ids[0] not in organizer.run_command("applications")
    await run_registrar_with(organizer)
    assert list_stored_names(copy_directory) == list_stored_names(organizer.directory) == [1]


async def test_replaced_disk_gets_the_applications_of_every_state(organizer, copy_directory):
    organizer.run_command("backup", organizer.root / "backup", standard_input=PASSPHRASE_INPUT)
    node_ids = await submit_applications(organizer, 3)
    organizer.run_command("approve", node_ids[0])
    organizer.run_command("reject", node_ids[1])
    shutil.rmtree(copy_directory)
    copy_directory.mkdir()
    await run_registrar_with(organizer)
    restore_server(organizer)
    await run_registrar_with(organizer)
    assert list_stored_names(organizer.directory) == [0, 1, 2]


@pytest.mark.parametrize("text", [";-)", "\N{DEVANAGARI LETTER QA}"])
async def test_text_at_its_length_limit_is_stored_although_sanitizing_lengthens_it(organizer, page_url, text):
    organizer.run_command("backup", organizer.root / "backup", standard_input=PASSPHRASE_INPUT)
    submission = build_submission(name=text.rjust(100, "n"), note=text.rjust(500, "n"))
    ((status, node_id),) = await run_registrar_with(organizer, submission)
    assert status == 201
    restore_server(organizer)
    assert node_id in organizer.run_command("applications")


async def test_copies_that_a_restore_could_not_read_are_reported_until_they_are_restored(
    organizer, copy_directory
):
    organizer.run_command("backup", organizer.root / "backup", standard_input=PASSPHRASE_INPUT)
    (node_id,) = await submit_applications(organizer, 1)
    content = (path := copy_directory / f"{node_id}.json").read_bytes()
    path.write_bytes(b"unreadable")
    restore_server(organizer)
    assert "may be missing: 1 in" in organizer.run_command("applications")
    path.write_bytes(content)
    await run_registrar_with(organizer)
    assert node_id in (output := organizer.run_command("applications")) and "missing" not in output
