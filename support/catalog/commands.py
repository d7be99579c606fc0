"""Runs `quakemesh` commands in the test's process."""

import contextlib
import json

from quakemesh.catalog.event_export import REPLAY_COMMAND
from quakemesh.formats.toml_file import write_toml
from support.commands import run_command


def run_quakemesh(*arguments):
    return run_command(*arguments).strip()


def run_catalog_command(config, *arguments):
    write_toml(config_path := config.roster_file.with_name("catalog.toml"), config)
    return run_quakemesh("catalog", *arguments, "--config", config_path)


def replay_export(directory):
    """Run the command that an export's README gives, and return the issued and the replayed alerts."""
    with contextlib.chdir(directory):
        run_quakemesh(*REPLAY_COMMAND.split()[1:])
    return [
        [json.loads(line) for line in (directory / name).read_text().splitlines()]
        for name in ("issued.jsonl", "replayed.jsonl")
    ]
