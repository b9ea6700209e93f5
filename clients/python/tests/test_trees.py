import contextlib
import os
import subprocess
import sys
import tempfile
import unittest
from unittest import mock

from loftlock import DeadlockError, FileLock, Lock, Mode, MultiLock, StorageError, Timeout, _volume
from loftlock._links import _read_entries

from .cluster import get_binary
from .support import TIMEOUT, ClusterTestCase, wait_until


@contextlib.contextmanager
def pretend_mount(mountpoint, type_and_source, minor_device):
    """Make the package see a mount table with one entry."""
    line = b"1 1 999:%d / %s rw - %s rw" % (minor_device, os.fsencode(mountpoint), type_and_source)
    table = _volume._parse_mount_table(line)
    with mock.patch.multiple(
        _volume, _read_mount_table=lambda: table, _read_nfs_volume_id=lambda *_: 1
    ):
        yield


class TreeTestCase(ClusterTestCase):
    def setUp(self):
        super().setUp()
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.root = os.path.realpath(directory.name)
        self.tree, self.frame = self.root + "/sq01", self.root + "/sq01/sh010/frame"

    def hold(self, path, client=None, timeout=TIMEOUT, **options):
        lock = FileLock(path, timeout, client=client or self.first, **options)
        lock.acquire()
        self.addCleanup(lock.release, force=True)
        return lock

    def is_free(self, path, **options):
        return self.is_available(path, FileLock, **options)

    def run_command(self, node, *arguments):
        environment = os.environ | {
            "LOFTLOCK_SOCKET": self.cluster.get_socket_path(node),
            "PYTHONPATH": os.path.dirname(os.path.dirname(os.path.abspath(__file__))),
        }
        return subprocess.run(arguments, env=environment, timeout=TIMEOUT, check=False).returncode

    def run_locked(self, node, *arguments):
        return self.run_command(node, get_binary(), "run", "-E9", *arguments)


class TreeTest(TreeTestCase):
    def setUp(self):
        super().setUp()
        os.makedirs(os.path.dirname(self.frame))

    def start_tree(self):
        def lock_tree():
            with FileLock(self.tree, TIMEOUT, client=self.second, tree=True):
                pass

        future = self.executor.submit(lock_tree)
        arguments = [get_binary(), "locks", "--waiting", "--json"]
        arguments += ["--socket", self.cluster.get_socket_path(2), "--pid", str(os.getpid())]
        wait_until(lambda: b'"ticket' in subprocess.check_output(arguments), "the tree lock waits")
        return future

    def test_conflicts(self):
        for tree_mode, mode, expected in (
            (Mode.EX, Mode.PR, False),
            (Mode.EX, Mode.NL, True),
            (Mode.PR, Mode.PR, True),
            (Mode.PR, Mode.CW, False),
            (Mode.PR, Mode.EX, False),
        ):
            with self.subTest(tree_mode=tree_mode, mode=mode):
                with FileLock(self.tree, mode=tree_mode, client=self.first, tree=True):
                    self.assertEqual(self.is_free(self.frame, mode=mode), expected)
                    self.assertEqual(
                        self.is_available([self.frame], MultiLock, mode=mode), expected
                    )
                    self.assertTrue(self.is_free(self.root + "/sq02/frame"))
                    code = self.run_locked(2, "-n", "--mode", mode.name, self.frame, "true")
                    self.assertEqual(code == 0, expected)
                for lock_type, name in ((FileLock, self.frame), (MultiLock, [self.frame])):
                    with lock_type(name, mode=mode, client=self.first):
                        self.assertEqual(
                            self.is_free(self.tree, mode=tree_mode, tree=True), expected
                        )
                        flags = ("-n", "--tree", "--mode", tree_mode.name)
                        self.assertEqual(
                            self.run_locked(2, *flags, self.tree, "true") == 0, expected
                        )

    def test_waiter_follows_tree(self):
        tree = self.hold(self.tree, tree=True)
        with self.assertRaises(Timeout):
            self.hold(self.frame, self.second, timeout=0.05)

        def lock_frame():
            with FileLock(self.frame, TIMEOUT, client=self.second) as lock:
                return lock.sequence

        future, sequence = self.executor.submit(lock_frame), tree.sequence
        self.hold(self.frame).release()
        tree.release()
        self.assertGreater(future.result(TIMEOUT), sequence)

    def test_sequence_rises_after_tree(self):
        def get_sequence(lock):
            with lock:
                return lock.sequence

        for tree, options, read_count in (
            ("/missing" + self.tree, {}, 0),
            (self.tree, {"mode": Mode.PR, "allow_delegation": True}, 40),
        ):
            locks = [
                lock_type(name, client=client, **options)
                for lock_type, name in ((FileLock, tree + "/frame"), (MultiLock, [tree + "/frame"]))
                for client in (self.first, self.second)
            ]
            for lock in locks * (2 if read_count else 10):
                for reader in locks[:2] * read_count:
                    get_sequence(reader)
                tree_sequence = get_sequence(FileLock(tree, client=self.first, tree=True))
                self.assertGreater(get_sequence(lock), tree_sequence)

    def test_names_are_shared_between_machines(self):
        """The two spellings are mount points of one directory, which their sources disagree on."""
        other_root = self.root + "/other"
        for tree_mount, file_mount, subdirectory in (
            (b"fuse.share server:/show", b"fuse.share server:/show", ""),
            (b"nfs server:/export/show", b"nfs4 server:/show", ""),
            (b"ceph 10.0.0.1:6789:/", b"ceph user@id.name=/sh010", "/sh010"),
        ):
            with self.subTest(tree_mount):
                with pretend_mount(self.tree, tree_mount, 1):
                    tree = self.hold(self.tree, tree=True)
                os.rename(self.tree + subdirectory, other_root)
                with pretend_mount(other_root, file_mount, 2):
                    self.assertFalse(self.is_free(other_root + "/frame"))
                    self.assertFalse(self.is_available([other_root + "/frame"], MultiLock))
                os.rename(other_root, self.tree + subdirectory)
                tree.release()

    def test_tree_covers_the_same_path_on_another_disk(self):
        with pretend_mount(self.tree, b"ext4 /dev/other", 1):
            self.hold(self.tree, tree=True)
        self.assertFalse(self.is_free(self.frame))
        self.assertEqual(self.run_locked(2, "-n", self.frame, "true"), 9)

    def test_intentions_last_until_the_last_user(self):
        first, second = self.hold(self.frame), self.hold(self.frame + "2")
        first.release()
        self.assertFalse(self.is_free(self.tree, tree=True))
        second.release()
        self.assertTrue(self.is_free(self.tree, tree=True))

    def test_conversion(self):
        reader = self.hold(self.frame, mode=Mode.PR)
        tree = self.hold(self.tree, self.second, mode=Mode.PR, tree=True)
        with self.assertRaises(Timeout):
            reader.grant.convert(Mode.EX, blocking=False)
        with self.assertRaises(ValueError):
            tree.grant.convert(Mode.EX)
        tree.release()
        reader.grant.convert(Mode.EX)
        self.assertFalse(self.is_free(self.tree, mode=Mode.PR, tree=True))
        reader.release()
        self.assertTrue(self.is_free(self.tree, tree=True))

    def test_second_lock_passes_waiting_tree(self):
        first = self.hold(self.frame, mode=Mode.PR)
        future = self.start_tree()
        self.hold(self.frame + "2", timeout=0).release()
        first.release()
        future.result(TIMEOUT)

    def test_waiting_tree_yields(self):
        first = self.hold(self.frame)
        future = self.start_tree()
        self.hold(self.frame + "2", self.connect_client(3)).release()
        first.release()
        future.result(TIMEOUT)

    def test_own_lock_below_is_a_deadlock(self):
        self.hold(self.frame)
        with self.assertRaises(DeadlockError):
            self.hold(self.tree, timeout=-1, tree=True)

    def test_job_locks_below_its_tree(self):
        tree = self.hold(self.tree, tree=True)
        self.assertEqual(self.run_locked(1, "-n", self.frame, "true"), 0)
        below = self.hold(self.frame, timeout=0)
        self.assertEqual(self.run_locked(1, "-n", self.frame, "true"), 9)
        tree.release()
        self.assertFalse(self.is_free(self.tree, tree=True))
        below.release()
        self.assertTrue(self.is_free(self.tree, tree=True))

    def test_descendant_of_run(self):
        script = f"""if True:
            from loftlock import FileLock, MultiLock
            tree, frame = {self.tree!r}, {self.frame!r}
            with FileLock(tree, 0, tree=True), FileLock(frame, 0):
                pass
            with MultiLock([tree, frame], 0):
                pass
        """
        self.assertEqual(self.run_locked(1, "--tree", self.tree, sys.executable, "-c", script), 0)

    def test_descendant_locks_more_kinds_than_its_job(self):
        script = (
            "import subprocess, sys; from loftlock import FileLock\n"
            "with FileLock(sys.argv[1], 20, {'open': 'EX', 'write': 'EX'}):\n"
            "    sys.exit(subprocess.run(sys.argv[2:]).returncode)"
        )
        probe = [get_binary(), "run", "--socket", self.cluster.get_socket_path(2), "-n", "-E9"]
        probe += ["--kind", "open", self.tree, "true"]
        arguments = ["--tree", self.tree, sys.executable, "-c", script, self.tree, *probe]
        self.assertEqual(self.run_locked(1, *arguments), 9)

    def test_set_with_nested_members(self):
        shot = os.path.dirname(self.frame)
        for outer, inner in ((Mode.EX, Mode.EX), (Mode.EX, Mode.PR), (Mode.PR, Mode.PR)):
            with MultiLock({self.tree: outer, shot: inner}, 0, client=self.first, tree=True):
                self.assertFalse(self.is_free(self.frame))
        with self.assertRaisesRegex(ValueError, "below the shared tree"):
            MultiLock({self.tree: Mode.PR, shot: Mode.EX}, client=self.first, tree=True).acquire()

    def test_timeout_names_the_holder(self):
        for held, requested in ((self.tree, self.frame), (self.frame, self.tree)):
            with FileLock(held, client=self.first, tree=held == self.tree):
                with self.assertRaises(Timeout) as caught:
                    self.hold(requested, self.second, timeout=0, tree=requested == self.tree)
                self.assertIn(str(os.getpid()), str(caught.exception))

    def test_refusals(self):
        with self.assertRaisesRegex(StorageError, "Loftlock mount"):
            self.hold(self.frame, enforce=True)
        with self.assertRaisesRegex(ValueError, "PR or EX"):
            FileLock(self.tree, mode=Mode.PW, tree=True)
        with self.assertRaisesRegex(ValueError, "need a path"):
            Lock(self.tree, tree=True)


class EnforcementTest(TreeTestCase):
    def setUp(self):
        super().setUp()
        os.makedirs(self.root + "/source/shot")
        self.mounts = [self.start_mount(node) for node in (1, 2)]

    def start_mount(self, node):
        os.mkdir(mountpoint := f"{self.root}/{node}")
        socket_path = self.cluster.get_socket_path(node)
        arguments = ["mount", "--socket", socket_path, "--lockspace", os.path.basename(self.root)]
        arguments += [self.root + "/source", mountpoint]
        mount = subprocess.Popen([get_binary(), *arguments], stdout=subprocess.PIPE)
        self.addCleanup(mount.communicate)
        self.addCleanup(mount.terminate)
        if not mount.stdout.readline().startswith(b"ready"):
            raise unittest.SkipTest("FUSE is not available")
        return mountpoint

    def test_search_for_links_reads_enforced_directory(self):
        self.hold(self.mounts[0] + "/shot", tree=True, enforce=True)
        future = self.executor.submit(_read_entries, os.fsencode(self.mounts[1] + "/shot"))
        self.assertEqual(future.result(TIMEOUT), [])

    def test_reader_waits_for_publish(self):
        written, read = (mount + "/shot/frame" for mount in self.mounts)
        for lock in (
            FileLock(written, TIMEOUT, client=self.first, enforce=True),
            FileLock(written, TIMEOUT, client=self.first, enforce=True),
            MultiLock([written, written + "2"], TIMEOUT, client=self.first, enforce=True),
            FileLock(os.path.dirname(written), TIMEOUT, client=self.first, enforce=True, tree=True),
            FileLock(self.mounts[0], TIMEOUT, client=self.first, enforce=True, tree=True),
        ):
            with lock, open(written, "wb", buffering=0) as file:
                file.write(b"ne")
                future = self.executor.submit(subprocess.check_output, ["cat", read])
                arguments = [get_binary(), "locks", "--waiting", "--json", "--node", "2"]
                arguments += ["--socket", self.cluster.get_socket_path(2)]
                wait_until(
                    lambda arguments=arguments: b'"ticket' in subprocess.check_output(arguments),
                    "the reader waits",
                )
                file.write(b"w")
            self.assertEqual(future.result(TIMEOUT), b"new")
        with open(read, "rb"), self.assertRaises(Timeout):
            self.hold(written, timeout=0, enforce=True)
