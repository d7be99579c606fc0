"""The rules for skips and expected failures."""

import pytest


def run_test(pytester, decorator, *options):
    pytester.makepyfile(f"import pytest\n{decorator}\ndef test_case():\n    assert False")
    return pytester.runpytest("-p", "support.strict_outcomes", "-p", "no:asyncio", *options).ret


@pytest.fixture(autouse=True)
def remove_options(monkeypatch):
    monkeypatch.delenv("PYTEST_ADDOPTS", raising=False)


@pytest.mark.parametrize(
    ("decorator", "expected_code"),
    [
        ("@pytest.mark.skip('chromium is not installed')", pytest.ExitCode.TESTS_FAILED),
        ("pytest.importorskip('absent_package')", pytest.ExitCode.INTERRUPTED),
        ("@pytest.mark.skip('../shared/data/schemas is absent')", pytest.ExitCode.OK),
        ("@pytest.mark.xfail(raises=AssertionError)", pytest.ExitCode.OK),
        ("@pytest.mark.xfail(strict=True)", pytest.ExitCode.USAGE_ERROR),
        ("@pytest.mark.xfail(raises=AssertionError, strict=False)", pytest.ExitCode.USAGE_ERROR),
    ],
)
def test_unlisted_skip_or_loose_expected_failure_fails_the_run(pytester, decorator, expected_code):
    assert run_test(pytester, decorator, "--fail-on-skip") == expected_code


def test_skip_is_allowed_outside_ci(pytester):
    assert run_test(pytester, "@pytest.mark.skip('chromium is not installed')") == pytest.ExitCode.OK
