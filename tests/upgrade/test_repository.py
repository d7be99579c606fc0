import asyncio
import shutil

import pytest
from nacl.signing import SigningKey

from quakemesh.errors import InputError, VerificationError
from quakemesh.protocol.rollout import RELEASES_PATH
from quakemesh.upgrade.repository import download_release, sign_release
from support.catalog.network import Network
from tests.upgrade.machines import build_wheel

KEYS = [SigningKey.generate() for _ in range(2)]


class Repository:
    """A catalog that serves release 1.0, and a node that trusts its first root."""

    def __init__(self, network):
        self._network = network
        self.directory = network.config.data_directory / "releases"
        self.sign_release("1.0", KEYS[0])
        self._node_directory = network.directory / "node"
        self._node_directory.mkdir()
        shutil.copy(self.directory / "root.json", self._node_directory)

    def sign_release(self, release, *keys):
        sign_release(self.directory, keys, *build_wheel(self._network.directory, release))

    async def download_wheel(self, release):
        url, directory = self._network.url + RELEASES_PATH, self._node_directory
        return (await asyncio.to_thread(download_release, url, directory / "root.json", release, directory))[
            0
        ]


@pytest.fixture
async def repository(tmp_path):
    async with Network(tmp_path).serve_catalog() as network:
        yield Repository(network)


async def test_server_can_neither_alter_nor_sign_a_release(repository):
    served_file = repository.directory / "1.0" / (await repository.download_wheel("1.0")).name
    served_file.write_bytes(served_file.read_bytes().replace(b"import main", b"import evil"))
    with pytest.raises(VerificationError, match="hash"):
        await repository.download_wheel("1.0")
    with pytest.raises(InputError, match="the key is not the one"):
        repository.sign_release("2.0", KEYS[1])
    (repository.directory / "root.json").unlink()
    repository.sign_release("2.0", KEYS[1])
    with pytest.raises(VerificationError, match="signed by 0"):
        await repository.download_wheel("2.0")


async def test_node_follows_a_key_rotation_and_refuses_earlier_releases(repository, tmp_path):
    shutil.copytree(repository.directory, tmp_path / "earlier")
    repository.sign_release("2.0", *KEYS)
    repository.sign_release("3.0", KEYS[1])
    assert (await repository.download_wheel("3.0")).name == "quakemesh-3.0-py3-none-any.whl"
    with pytest.raises(VerificationError, match="not the signed one"):
        await repository.download_wheel("2.0")
    shutil.copytree(tmp_path / "earlier", repository.directory, dirs_exist_ok=True)
    with pytest.raises(VerificationError, match="signed by 0"):
        await repository.download_wheel("1.0")


async def test_new_repository_works_when_copied_over_one_with_a_rotated_key(repository, tmp_path):
    repository.sign_release("2.0", *KEYS)
    sign_release(tmp_path / "new", [SigningKey.generate()], *build_wheel(tmp_path, "3.0"))
    shutil.copytree(tmp_path / "new", repository.directory, dirs_exist_ok=True)
    shutil.copy(tmp_path / "new/root.json", tmp_path / "node")
    assert (await repository.download_wheel("3.0")).exists()


async def test_release_that_is_signed_in_a_restored_directory_is_accepted(repository, tmp_path):
    shutil.copytree(repository.directory, tmp_path / "backup")
    repository.sign_release("2.0", KEYS[0])
    await repository.download_wheel("2.0")
    shutil.copytree(tmp_path / "backup", repository.directory, dirs_exist_ok=True)
    repository.sign_release("3.0", KEYS[0])
    assert (await repository.download_wheel("3.0")).exists()


async def test_missing_wheel_does_not_replace_the_key(repository, tmp_path):
    wheel_file, requirements_file = build_wheel(tmp_path, "2.0")
    with pytest.raises(FileNotFoundError):
        sign_release(repository.directory, KEYS, tmp_path / "dist" / wheel_file.name, requirements_file)
    repository.sign_release("2.0", KEYS[0])


@pytest.mark.parametrize("changed_index", [0, 1], ids=["wheel", "requirements"])
def test_version_can_be_signed_again_only_with_the_same_contents(tmp_path, changed_index):
    files = build_wheel(tmp_path, "1.0")
    for keys in (KEYS[:1], KEYS):
        sign_release(tmp_path / "releases", keys, *files)
    files[changed_index].write_bytes(b"corrected")
    with pytest.raises(InputError, match="higher version"):
        sign_release(tmp_path / "releases", KEYS[1:], *files)
