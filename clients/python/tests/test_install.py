import importlib.util
import shutil
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from .cluster import REPOSITORY


@unittest.skipUnless(importlib.util.find_spec("pip"), "pip is not installed")
class InstallTest(unittest.TestCase):
    def test_pip_installs_from_git_url_without_index(self):
        with tempfile.TemporaryDirectory() as directory:
            source, target = Path(directory, "source"), Path(directory, "target")
            ignored = shutil.ignore_patterns(".*", "__pycache__")
            shutil.copytree(REPOSITORY / "clients/python", source / "python", ignore=ignored)
            git = ["git", "-C", source, "-c", "user.name=test", "-c", "user.email=test@localhost"]
            url = f"git+file://{source}#subdirectory=python"
            for command in [
                [*git, "init"],
                [*git, "add", "."],
                [*git, "commit", "--no-gpg-sign", "--message=test"],
                [sys.executable, "-m", "pip", "install", "--no-index", f"--target={target}", url],
                [sys.executable, "-c", "import target.loftlock as l; l.FileLock('/a')"],
            ]:
                result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
                self.assertEqual(result.returncode, 0, result.stderr)
            self.assertTrue((target / "loftlock/py.typed").exists())
