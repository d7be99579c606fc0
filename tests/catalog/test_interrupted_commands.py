"""After a kill at any step, or a full disk, repeating a maintenance command gives the right result."""

import contextlib
import csv
import gzip
import itertools
import shutil

import pytest
import sqlalchemy as sa
from msgspec.structs import replace

from quakemesh.catalog import operators, rollout, schema
from quakemesh.catalog.database import open_database
from quakemesh.catalog.disk_reserve import allocate_reserve
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.errors import InputError
from quakemesh.upgrade.repository import sign_release
from support.catalog.commands import run_catalog_command
from support.catalog.network import ORIGIN_TIME, Network
from support.catalog.small_disk import fill_disk, mount_small_disk
from support.waiting import wait_until
from tests.catalog.crash_points import run_crashing_command, start_process
from tests.upgrade.machines import build_wheel

COMMANDS = [
    *("archive", "backup", "restore", "export-event"),
    *("add-operator", "revoke-operator", "start-rollout", "roll-back"),
]


class Trial:
    """One command on a copy of a catalog that has old picks, an event, an operator and a rollout."""

    def __init__(self, directory, command, pick_count=20):
        self._directory, self._pick_count = directory, pick_count
        self.network = network = Network(directory)
        # The picks of an event's export are not archived.
        arrival_time = ORIGIN_TIME - 1000 if command == "archive" else ORIGIN_TIME
        picks = [network.build_pick(index % 12, arrival_time) for index in range(pick_count)]
        network.ingest_records(picks, [network.build_certificate("e1")])
        network.review_picks()
        with open_database(network.config) as database:
            database.write(sa.Connection.execute, schema.picks.update().values(received_time_ms=0))
            database.write(operators.add_operator, "former")
            database.write(rollout.start_rollout, "1.0", 0)
        run_catalog_command(network.config, "backup", directory / "original")
        self.output_path = directory / "results" / "result"
        arguments = {
            "archive": (self.output_path,),
            "backup": (self.output_path,),
            "restore": (directory / "original",),
            "export-event": ("e1", self.output_path),
            "add-operator": ("new",),
            "revoke-operator": ("former",),
            "start-rollout": ("2.0",),
            "roll-back": (),
        }
        self.arguments = (command, *arguments[command])

    def reset_files(self, database_url=None):
        self.config = replace(self.network.config, database_url=database_url)
        for directory in (self.config.data_directory, self.output_path.parent):
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir(exist_ok=True)
        wheel = build_wheel(self._directory, "2.0")
        sign_release(self.config.data_directory / "releases", self.network.keys[:1], *wheel)
        if self.arguments[0] != "restore":
            run_catalog_command(self.config, "restore", self._directory / "original", "--keep-operators")

    def repeat_and_check(self, output):
        """The repetition may be refused only if the result, with the first run's `output`, is complete."""
        with contextlib.suppress(InputError):
            output = run_catalog_command(self.config, *self.arguments)
        self.check_result(output)

    def check_result(self, output):
        assert " ".join(map(str, self.arguments)) in run_catalog_command(self.config, "history")
        with open_database(self.config) as database:
            picks, names = (
                database.read(select_picks, PickQuery()),
                database.read(operators.select_operator_names),
            )
            current_rollout = database.read(rollout.find_rollout)
            token_owner = database.read(
                operators._select_operator_name, operators._hash_token(output.strip())
            )
        match self.arguments[0]:
            case "archive":
                texts = [
                    gzip.decompress(path.read_bytes()).decode() for path in self.output_path.glob("picks-*")
                ]
                sequences = [
                    int(row["sequence"]) for text in texts for row in csv.DictReader(text.splitlines())
                ]
                assert (sorted(sequences), picks) == (list(range(1, self._pick_count + 1)), [])
                assert len(list(self.output_path.glob("picks-*.csv.gz"))) == len(texts)
            case "backup":
                config = replace(self.network.config, data_directory=self._directory / "restored")
                assert f"{self._pick_count} picks" in run_catalog_command(config, "restore", self.output_path)
                shutil.rmtree(config.data_directory)
            case "restore":
                assert (len(picks), names) == (self._pick_count, [])
            case "export-event":
                assert "replay" in (self.output_path / "README.txt").read_text()
            case "add-operator":
                assert token_owner == "new"
            case "revoke-operator":
                assert names == []
            case "start-rollout":
                assert current_rollout.release == "2.0"
            case "roll-back":
                assert current_rollout.is_rolled_back


@pytest.mark.parametrize(
    ("command", "uses_postgresql"),
    [*((command, False) for command in COMMANDS), ("archive", True), ("restore", True)],
)
def test_command_is_repeatable_after_a_kill_at_each_step(tmp_path, request, command, uses_postgresql):
    trial = Trial(tmp_path, command)
    for crash_step in itertools.count():
        trial.reset_files(
            request.getfixturevalue("postgresql_server").create_database() if uses_postgresql else None
        )
        (tmp_path / "output").write_text("")
        with start_process(run_crashing_command, crash_step, trial.config, *trial.arguments) as process:
            process.join()
        trial.repeat_and_check((tmp_path / "output").read_text())
        if process.exitcode >= 0:
            break
    assert (process.exitcode, crash_step > 3) == (0, True)


@pytest.mark.parametrize("command", COMMANDS)
def test_command_is_repeatable_after_its_disk_was_full(tmp_path, command):
    trial = Trial(tmp_path, command, pick_count=200)
    has_output = trial.output_path in trial.arguments
    with mount_small_disk(trial.output_path.parent if has_output else tmp_path / "catalog", 8) as disk:
        for free_kib in (0, 4, 12, 32, 40, 100):
            trial.reset_files()
            output = ""
            with fill_disk(disk, free_kib * 1024), contextlib.suppress(InputError):
                output = run_catalog_command(trial.config, *trial.arguments)
            trial.repeat_and_check(output)


@pytest.mark.parametrize("is_catalog_running", [True, False])
@pytest.mark.parametrize("command", ["archive", "backup", "revoke-operator", "roll-back"])
async def test_command_works_although_the_catalogs_disk_is_full(tmp_path, command, is_catalog_running):
    # Deleting these picks in one transaction takes more space than the catalog can reserve on this disk.
    trial = Trial(tmp_path, command, pick_count=8000 if command == "archive" else 20)
    with mount_small_disk(tmp_path / "catalog", 2) as disk:
        trial.reset_files()
        async with contextlib.AsyncExitStack() as stack:
            await stack.enter_async_context(trial.network.serve_catalog())
            await wait_until(lambda: any(path.stat().st_size for path in disk.glob("reserved-space")))
            if not is_catalog_running:
                await stack.aclose()
            with fill_disk(disk):
                output = run_catalog_command(trial.config, *trial.arguments)
            trial.check_result(output)


def test_commands_on_a_full_disk_do_not_use_up_the_reserve(tmp_path):
    trial = Trial(tmp_path, "archive")
    with mount_small_disk(tmp_path / "catalog", 8) as disk:
        trial.reset_files()
        allocate_reserve(trial.config)
        expected_bytes = (disk / "reserved-space").stat().st_size
        with fill_disk(disk):
            run_catalog_command(trial.config, "history")
        assert (disk / "reserved-space").stat().st_size == expected_bytes


@pytest.mark.parametrize("is_first_directory_mounted", [True, False])
def test_archive_that_is_repeated_into_another_directory_stores_each_pick_once(
    tmp_path, is_first_directory_mounted
):
    def read_sequences():
        texts = [
            gzip.decompress(path.read_bytes()).decode() for path in tmp_path.glob("results/*/picks-*.csv.gz")
        ]
        assert not list(tmp_path.glob("results/*/*.pending"))
        return sorted(int(row["sequence"]) for text in texts for row in csv.DictReader(text.splitlines()))

    trial = Trial(tmp_path, "archive")
    for crash_step in itertools.count():
        trial.reset_files()
        (first_directory := trial.output_path).mkdir()
        with start_process(run_crashing_command, crash_step, trial.config, *trial.arguments) as process:
            process.join()
        if not is_first_directory_mounted:
            first_directory = first_directory.rename(tmp_path / "results/moved")
        run_catalog_command(trial.config, "archive", tmp_path / "results/second")
        if is_first_directory_mounted:
            assert read_sequences() == list(range(1, 21))
        run_catalog_command(trial.config, "archive", first_directory)
        assert read_sequences() == list(range(1, 21))
        if process.exitcode >= 0:
            break
