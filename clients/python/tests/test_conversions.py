import os
import subprocess
import sys
import tempfile

from .cluster import REPOSITORY, get_binary
from .support import ClusterTestCase


class ConversionTest(ClusterTestCase):
    def test_shared_cases(self):
        script = REPOSITORY / "pathlock/testdata/conversions.sh"
        arguments = [script, get_binary(), self.cluster.get_socket_path(2)]
        arguments += [sys.executable, "-m", "tests.driver"]
        environment = os.environ | {
            "LOFTLOCK_SOCKET": self.cluster.get_socket_path(1),
            "PYTHONPATH": str(REPOSITORY / "clients/python"),
        }
        with tempfile.TemporaryDirectory() as directory:
            subprocess.run(arguments, env=environment, cwd=directory, check=True)
