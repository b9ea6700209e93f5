"""A PEP 517 build backend without dependencies, so that pip installs the client offline."""

from __future__ import annotations

import base64
import hashlib
import io
import re
import tarfile
import zipfile
from pathlib import Path

_ROOT = Path(__file__).resolve().parent.parent
_PACKAGE = _ROOT / "loftlock"
_VERSION = re.findall(r'__version__ = "(.+)"', (_PACKAGE / "__init__.py").read_text("utf-8"))[0]
_STEM = f"loftlock-{_VERSION}"
_METADATA = f"""Metadata-Version: 2.1
Name: loftlock
Version: {_VERSION}
Summary: Client of Loftlock, a distributed lock manager
Requires-Python: >=3.9
Classifier: Operating System :: POSIX :: Linux
Classifier: Typing :: Typed
""".encode()
_WHEEL = b"Wheel-Version: 1.0\nGenerator: loftlock\nRoot-Is-Purelib: true\nTag: py3-none-any\n"


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: str | None = None
) -> str:
    """Write a wheel into `wheel_directory` and return its file name."""
    return _write_wheel(wheel_directory, _read_files())


def build_editable(
    wheel_directory: str, config_settings: object = None, metadata_directory: str | None = None
) -> str:
    """Write a wheel that imports the package from this directory, and return its file name."""
    return _write_wheel(wheel_directory, {"loftlock.pth": bytes(_ROOT) + b"\n"})


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    """Write a source archive into `sdist_directory` and return its file name."""
    files = _read_files("pyproject.toml", "backend/build_backend.py") | {"PKG-INFO": _METADATA}
    path = Path(sdist_directory, f"{_STEM}.tar.gz")
    with tarfile.open(path, "w:gz") as archive:
        for name, content in files.items():
            entry = tarfile.TarInfo(f"{_STEM}/{name}")
            entry.size = len(content)
            archive.addfile(entry, io.BytesIO(content))
    return path.name


def _read_files(*extra_names: str) -> dict[str, bytes]:
    names = [f"loftlock/{path.name}" for path in sorted(_PACKAGE.glob("*.py"))]
    return {n: (_ROOT / n).read_bytes() for n in [*names, "loftlock/py.typed", *extra_names]}


def _write_wheel(wheel_directory: str, files: dict[str, bytes]) -> str:
    prefix = f"{_STEM}.dist-info"
    files = files | {f"{prefix}/METADATA": _METADATA, f"{prefix}/WHEEL": _WHEEL}
    record = f"{prefix}/RECORD,,\n"
    for name, content in files.items():
        digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
        record += f"{name},sha256={digest},{len(content)}\n"
    files[f"{prefix}/RECORD"] = record.encode()
    path = Path(wheel_directory, f"{_STEM}-py3-none-any.whl")
    with zipfile.ZipFile(path, "w") as archive:
        for name, content in files.items():
            entry = zipfile.ZipInfo(name)
            entry.external_attr = 0o100644 << 16
            archive.writestr(entry, content, zipfile.ZIP_DEFLATED)
    return path.name
