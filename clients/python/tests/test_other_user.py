import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from loftlock import FileLock
from loftlock._links import digest_component

from .support import TIMEOUT, ClusterTestCase
from .test_paths import CONFLICT_STATUS, PACKAGE_DIRECTORY

# The interpreter's files may be out of the user's reach, so the first lock imports all it needs.
TRY_LOCK_AS_USER = f"""
import os, sys, loftlock
with loftlock.FileLock("warmup", 60, client=loftlock.Client("socket")):
    os.setuid(4321)
try:
    loftlock.FileLock(sys.argv[1], blocking=False, client=loftlock.Client("socket")).acquire()
except loftlock.Timeout:
    sys.exit({CONFLICT_STATUS})
"""


class OtherUserTest(ClusterTestCase):
    def test_digests_match_the_daemon(self):
        components = [b"beauty.1001.exr", b"beauty.1002.exr", b"\xff"]
        self.assertEqual(list(map(digest_component, components)), [b"37", b"38", b"00"])

    def assert_status(self, path, expected):
        result = subprocess.run(
            [sys.executable, "-c", TRY_LOCK_AS_USER, path],
            env=os.environ | {"PYTHONPATH": PACKAGE_DIRECTORY},
            capture_output=True,
            timeout=10 * TIMEOUT,
            check=False,
        )
        self.assertEqual(result.returncode, expected, result.stderr)

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_hard_links_are_found_without_their_names(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir(directory.name)
        os.chmod(".", 0o755)
        os.link(self.cluster.get_socket_path(2), "socket")
        os.chmod("socket", 0o666)
        for name, permissions in (("public", 0o755), ("private", 0o700)):
            os.mkdir(name, permissions)
            with FileLock(f"{name}/secret", client=self.first):
                Path(f"{name}/secret").touch()
                os.link(f"{name}/secret", f"{name}-link")
                self.assert_status(f"{name}-link", CONFLICT_STATUS)
            self.assert_status(f"{name}-link", 0)
