import pytest
from hypothesis import HealthCheck, settings

# A result must depend on neither chance nor the machine's load.
settings.register_profile(
    "deterministic", deadline=None, derandomize=True, suppress_health_check=[HealthCheck.too_slow]
)
settings.load_profile("deterministic")

pytest_plugins = ["pytester", "support.strict_outcomes"]


@pytest.fixture(autouse=True, scope="session")
def isolate_state_directory(tmp_path_factory):
    """A subscriber stores what it has received, and must not do so in the developer's home."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.getbasetemp() / "state"))
        yield
