import logging
import os
import re
import subprocess
import sys

from quakemesh.background_log import BackgroundLogHandler
from support.waiting import TIMEOUT_S

SERVICE = """
import logging, sys
from quakemesh.service import run_service

async def log_records():
    for _ in range(int(sys.argv[1])):
        logging.info("x" * 1000)

run_service(log_records())
"""


def test_service_runs_and_exits_while_nobody_reads_its_log():
    with subprocess.Popen([sys.executable, "-c", SERVICE, "2000"], stderr=subprocess.PIPE) as process:
        assert process.wait(TIMEOUT_S) == 0


def test_queued_records_are_written_before_the_exit():
    process = subprocess.run([sys.executable, "-c", SERVICE, "20"], capture_output=True, check=True)
    assert len(process.stderr.splitlines()) == 20


def test_every_record_is_written_in_order_or_counted_as_dropped():
    read_descriptor, write_descriptor = os.pipe()
    handler = BackgroundLogHandler(write_descriptor)
    for index in range(2000):
        handler.handle(logging.makeLogRecord({"msg": f"{index:1000}"}))
    indexes = []
    with os.fdopen(read_descriptor) as reader, os.fdopen(write_descriptor, "w"):
        while not (match := re.match(r"dropped (\d+)", line := reader.readline())):
            indexes.append(int(line))
    assert indexes == sorted(set(indexes)) and len(indexes) + int(match[1]) == 2000
