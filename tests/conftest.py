import pytest


@pytest.fixture(autouse=True, scope="session")
def isolate_state_directory(tmp_path_factory):
    """A subscriber stores what it has received, and must not do so in the developer's home."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.getbasetemp() / "state"))
        yield
