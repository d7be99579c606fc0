import pytest
from nacl.pwhash import argon2id

from support.administration.organizer import Organizer


@pytest.fixture(autouse=True)
def reduce_key_derivation_cost(monkeypatch):
    monkeypatch.setattr(argon2id, "MEMLIMIT_MODERATE", argon2id.MEMLIMIT_MIN)


@pytest.fixture
def organizer(tmp_path):
    """A network with the members home-0 to home-7 imported, none of them enrolled."""
    return Organizer(tmp_path)
