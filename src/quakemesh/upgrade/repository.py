"""A repository of The Update Framework (TUF) that offers one release: a wheel and its pinned requirements.

One key holds all four roles. It stays on the organizer's own computer, so a break-in at the server gives no
control over the hosts' machines.
"""

import time
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl.signing import SigningKey
from packaging.utils import InvalidWheelFilename, parse_wheel_filename
from securesystemslib.signer import CryptoSigner
from tuf.api.exceptions import DownloadError, RepositoryError
from tuf.api.metadata import Metadata, MetaFile, Root, Snapshot, T, TargetFile, Targets, Timestamp
from tuf.ngclient import Updater

from quakemesh.errors import InputError, VerificationError
from quakemesh.formats.atomic_file import replace_file
from quakemesh.protocol.release_files import ROOT_FILE_NAME, get_requirements_path

_ROOT_LIFETIME = timedelta(days=20 * 365)
_RELEASE_LIFETIME = timedelta(days=365)


def sign_release(
    directory: Path, keys: Sequence[SigningKey], wheel_file: Path, requirements_file: Path
) -> str:
    """Replace the release in `directory`, and return its version.

    `keys` starts with the repository's key. If there is a second one, it takes over.
    """
    try:
        release = parse_wheel_filename(wheel_file.name)[1].public
    except InvalidWheelFilename as error:
        raise InputError(str(error)) from error
    signers = [CryptoSigner(Ed25519PrivateKey.from_private_bytes(bytes(key))) for key in keys]
    contents = {
        f"{release}/{wheel_file.name}": wheel_file.read_bytes(),
        get_requirements_path(release): requirements_file.read_bytes(),
    }
    if any(
        contents.get(f"{release}/{path.name}") != path.read_bytes()
        for path in directory.glob(f"{release}/[!.]*")
    ):
        raise InputError(
            f"{directory / release} has other contents, and nodes tell releases apart only by version; "
            "give this build a higher version"
        )
    (directory / release).mkdir(parents=True, exist_ok=True)
    _update_root(directory, signers)
    for target_path, content in contents.items():
        replace_file(directory / target_path, content, mode=0o644)
    wheel, requirements = (TargetFile.from_data(*item) for item in contents.items())
    requirements.unrecognized_fields["custom"] = {"wheel": wheel.path}
    timestamp_file = directory / "timestamp.json"
    version = Metadata.from_file(str(timestamp_file)).signed.version + 1 if timestamp_file.exists() else 1
    # Nodes refuse a version that they have seen, and `directory` may have been restored from a backup.
    version = max(version, time.time_ns() // 1_000_000)
    expires = datetime.now(UTC) + _RELEASE_LIFETIME
    targets = Targets(version, expires=expires, targets={item.path: item for item in (wheel, requirements)})
    snapshot = Snapshot(version, expires=expires, meta={"targets.json": MetaFile(version)})
    _write_metadata(directory / "targets.json", targets, signers[-1:])
    _write_metadata(directory / "snapshot.json", snapshot, signers[-1:])
    _write_metadata(
        timestamp_file, Timestamp(version, expires=expires, snapshot_meta=MetaFile(version)), signers[-1:]
    )
    return release


def download_release(url: str, root_file: Path, release: str, output_directory: Path) -> tuple[Path, Path]:
    """Return the verified wheel and requirements file. The trusted metadata is kept beside `root_file`."""
    metadata_directory = root_file.with_name("metadata")
    metadata_directory.mkdir(exist_ok=True)
    try:
        updater = Updater(str(metadata_directory), url, target_base_url=url, bootstrap=root_file.read_bytes())
        requirements = updater.get_targetinfo(get_requirements_path(release))
        if requirements is None or (wheel := updater.get_targetinfo(requirements.custom["wheel"])) is None:
            raise VerificationError(f"release {release} is not the signed one")
        wheel_file, requirements_file = (
            Path(updater.download_target(target, str(output_directory / Path(target.path).name)))
            for target in (wheel, requirements)
        )
    except (DownloadError, RepositoryError) as error:
        raise VerificationError(f"cannot download and verify release {release}: {error}") from error
    return wheel_file, requirements_file


def _update_root(directory: Path, signers: Sequence[CryptoSigner]) -> None:
    root_file, version = directory / ROOT_FILE_NAME, 1
    if root_file.exists():
        previous = Metadata[Root].from_file(str(root_file)).signed
        if signers[-1].public_key.keyid in previous.keys:
            return
        if signers[0].public_key.keyid not in previous.keys:
            raise InputError(f"the key is not the one that {root_file} names")
        version = previous.version + 1
    root = Root(version, expires=datetime.now(UTC) + _ROOT_LIFETIME, consistent_snapshot=False)
    for role in root.roles:
        root.add_key(signers[-1].public_key, role)
    for path in (directory / f"{version}.{ROOT_FILE_NAME}", root_file):
        _write_metadata(path, root, signers)


def _write_metadata(path: Path, content: T, signers: Sequence[CryptoSigner]) -> None:
    metadata = Metadata(content)
    for signer in signers:
        metadata.sign(signer, append=True)
    replace_file(path, metadata.to_bytes(), mode=0o644)
