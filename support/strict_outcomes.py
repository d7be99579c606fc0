"""A pytest plugin that keeps skips and expected failures from hiding a fault."""

import re

import pytest

_ALLOWED_SKIP_PATTERNS = (
    r"\.\./shared/data/\S+ is absent",  # The recorded data is not part of the repository.
    r"\S+ needs the optional package \w+",
)


def pytest_addoption(parser):
    parser.addoption(
        "--fail-on-skip", action="store_true", help="fail tests that skip for a missing program or privilege"
    )


def pytest_collection_modifyitems(items):
    """Without `raises`, a crash would count as the expected failure. Without `strict`, so would a pass."""
    for item in items:
        for marker in item.iter_markers("xfail"):
            if "raises" not in marker.kwargs or not marker.kwargs.get("strict", True):
                raise pytest.UsageError(f"{item.nodeid}: xfail needs `raises`, and must be strict")


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    return _fail_unlisted_skip(item.config, (yield))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_make_collect_report(collector):
    return _fail_unlisted_skip(collector.config, (yield))


def _fail_unlisted_skip(config, report):
    if report.skipped and not hasattr(report, "wasxfail") and config.getoption("--fail-on-skip"):
        reason = report.longrepr[2].removeprefix("Skipped: ")
        if not any(re.fullmatch(pattern, reason) for pattern in _ALLOWED_SKIP_PATTERNS):
            report.outcome, report.longrepr = "failed", f"skipped despite --fail-on-skip: {reason}"
    return report
