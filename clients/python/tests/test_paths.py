import asyncio
import contextlib
import fcntl
import os
import queue
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import unittest
from pathlib import Path
from unittest import mock

import loftlock
from loftlock import FileLock, Lock, Mode, Timeout
from loftlock._path import resolve_path
from loftlock._volume import _parse_mount_table, list_blocking_mountpoints, read_boot_id

from .cluster import get_binary, is_stopped
from .support import TIMEOUT, ClusterTestCase, wait_until

CONFLICT_STATUS = 9
PACKAGE_DIRECTORY = str(Path(loftlock.__file__).resolve().parent.parent)


def is_any_path_being_resolved():
    stacks = map(traceback.extract_stack, sys._current_frames().values())
    return any(frame.name == "resolve_path" for stack in stacks for frame in stack)


class MountTableTest(unittest.TestCase):
    def test_root_of_loftlock_mount_starts_at_source(self):
        for file_system, root, expected in (
            (b"fuse.loftlock", b"/.loftlock-root", b"/"),
            (b"fuse.loftlock", b"/.loftlock-root/shot", b"/shot"),
            (b"fuse.loftlock", b"/.loftlock-rooted", b"/.loftlock-rooted"),
            (b"ext4", b"/.loftlock-root", b"/.loftlock-root"),
        ):
            table = b"40 30 0:50 %s /shows rw - %s /san/shows rw\n" % (root, file_system)
            self.assertEqual(_parse_mount_table(table)[0].root, expected)


class PathTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        directory = tempfile.TemporaryDirectory(suffix=" with space")
        self.addCleanup(directory.cleanup)
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir(directory.name)
        self.root = os.getcwd()
        for path in ("a/v2", "b"):
            os.makedirs(path)
        for path in ("a/comp", "b/comp"):
            Path(path).touch()
        os.symlink("a", "current")
        os.symlink(f"{self.root}/a/v2", "latest")
        os.symlink("../a/missing", "b/dangling")
        os.link("a/comp", "b/hard")

    def is_path_available(self, path, lock_type=FileLock, **options):
        try:
            with lock_type(path, 0, client=self.second, **options):
                return True
        except Timeout:
            return False

    def assert_conflict(self, path, expected):
        """Try `path` through FileLock and through `loftlock run`."""
        self.assertEqual(self.is_path_available(path), not expected, path)
        status = self.cluster.run_command("run", f"-nE{CONFLICT_STATUS}", path, "true")
        self.assertEqual(status, CONFLICT_STATUS if expected else 0, path)

    def test_spellings_of_one_file_conflict(self):
        for held, spellings in {
            "a/comp": [f"{self.root}/current/comp", "latest/../comp", "b/hard"],
            "b/dangling": ["current/missing"],
            "current/new/deep": [f"{self.root}/a/new/deep"],
        }.items():
            with self.subTest(held), FileLock(held, client=self.first):
                for spelling in spellings:
                    self.assert_conflict(spelling, True)
                self.assert_conflict("b/comp", False)
                self.assertFalse(self.is_path_available(held, Lock))
        self.assertEqual(sorted(os.listdir("a")), ["comp", "v2"])

    def test_relative_name_is_cluster_wide_unless_it_is_a_file(self):
        os.chdir("a")
        with FileLock("comp", client=self.first), FileLock("job", client=self.first):
            os.chdir("../b")
            self.assert_conflict("comp", False)
            self.assert_conflict("job", True)

    def test_sequence_rises_across_spellings(self):
        sequences = []
        for path, client in [("a/comp", self.first), ("b/hard", self.second)] * 10:
            with FileLock(path, client=client) as lock:
                sequences.append(lock.sequence)
        self.assertEqual(sequences, sorted(set(sequences)))

    def test_conversion_covers_every_spelling_or_none(self):
        with FileLock("a/comp", mode=Mode.PR, client=self.first) as lock:
            with FileLock("b/hard", mode=Mode.PR, client=self.second):
                self.assertRaises(Timeout, lock.grant.convert, Mode.EX, 0)
            self.assertEqual(lock.grant.mode, Mode.PR)
            for mode in (Mode.PR, Mode.EX, Mode.CW, Mode.PR, Mode.NL):
                if mode != lock.grant.mode:
                    lock.grant.convert(mode, TIMEOUT)
                for path in ("a/comp", "b/hard"):
                    expected = mode in (Mode.PR, Mode.NL)
                    self.assertEqual(self.is_path_available(path, mode=Mode.PR), expected)

    def test_conversion_from_pr_to_cw_that_fails_partway_keeps_lock(self):
        other = FileLock("b/hard", mode=Mode.PR, client=self.second).acquire()
        with FileLock("a/comp", mode=Mode.PR, client=self.first) as lock:
            with other:
                self.assertRaises(Timeout, lock.grant.convert, Mode.CW, 0)
            self.assertEqual((lock.grant.mode, lock.grant.is_valid), (Mode.PR, True))
            self.assertTrue(self.is_path_available("a/comp", mode=Mode.PR))
            self.assertFalse(self.is_path_available("b/hard", mode=Mode.CW))

    def test_old_mode_has_ended_when_conversion_from_cw_to_pr_returns(self):
        for _ in range(1000):
            with Lock(self.name, TIMEOUT, Mode.CW, client=self.first) as lock:
                lock.grant.convert(Mode.PR, TIMEOUT)
                self.assertTrue(self.is_available(mode=Mode.PR))

    def test_canceled_conversion_from_pr_to_cw_keeps_mode(self):
        async def cancel_conversions():
            for step_count in list(range(100)) * 5:
                with Lock(self.name, TIMEOUT, Mode.PR, client=self.first) as lock:
                    conversion = asyncio.ensure_future(lock.grant.convert_async(Mode.CW))
                    for _ in range(step_count):
                        await asyncio.sleep(0)
                    conversion.cancel()
                    await asyncio.wait([conversion])
                    self.assertEqual(
                        lock.grant.mode, Mode.PR if conversion.cancelled() else Mode.CW
                    )

        asyncio.run(cancel_conversions())

    def test_link_is_retargeted_between_resolution_and_grant(self):
        def resolve_and_retarget(*arguments):
            resolution = resolve_path(*arguments)
            os.remove("current")
            os.symlink("b", "current")
            return resolution

        with mock.patch("loftlock._hold.resolve_path", resolve_and_retarget):
            FileLock("current/comp", TIMEOUT, client=self.first).acquire()
        self.assert_conflict("b/comp", True)
        self.assert_conflict("a/comp", False)

    def test_waiter_for_middle_name_holds_only_earlier_names(self):
        Path("scene").touch()
        path = f"{self.root}/scene"
        resolution = resolve_path(os.fsencode(path), b"", read_boot_id(), False)
        names = [name.name for name in resolution.names]

        def count_entries(key):
            return [len(self.second.get_locks(name)[key]) for name in names]

        with Lock(names[2], client=self.second):
            waiter = self.executor.submit(FileLock(path, TIMEOUT, client=self.first).acquire)
            wait_until(lambda: count_entries("waiting") == [0, 0, 1, 0], "it waits for the entry")
            wait_until(lambda: count_entries("granted") == [1, 1, 1, 0], "the inode is free")
        waiter.result(TIMEOUT)
        self.assertEqual(count_entries("granted"), [1, 1, 1, 1])

    def test_waiter_for_another_spelling_notifies_holder(self):
        FileLock(
            "a/comp", client=self.first, on_blocking=lambda grant, _: grant.release()
        ).acquire()
        with FileLock("b/hard", TIMEOUT, client=self.second) as lock:
            self.assertTrue(lock.is_locked)

    def test_waiter_that_arrives_during_conversion_notifies_holder(self):
        self.name = f"{self.root}/a/comp"
        modes = queue.SimpleQueue()
        options = {"mode": Mode.PR, "on_blocking": lambda _, mode: modes.put(mode)}
        with FileLock(f"{self.root}/current/comp", client=self.first, **options) as lock:
            with Lock(f"{self.root}/current/comp", mode=Mode.PR, client=self.second):
                conversion = self.executor.submit(lock.grant.convert, Mode.EX, TIMEOUT)
                wait_until(lambda: not self.is_available(mode=Mode.PR), "the first name is in EX")
                self.executor.submit(Lock(self.name, TIMEOUT, Mode.PR, client=self.second).acquire)
                self.wait_for_entries(1, 1)
                time.sleep(0.1)
            conversion.result(TIMEOUT)
            self.assertEqual(modes.get(timeout=TIMEOUT), Mode.PR)

    def test_waiter_locks_file_that_holder_created(self):
        self.name = f"{self.root}/a/missing"
        with FileLock(self.name, client=self.first):
            waiter = self.executor.submit(FileLock(self.name, TIMEOUT, client=self.first).acquire)
            self.wait_for_entries(1, 1)
            os.link("b/comp", self.name)
        waiter.result(TIMEOUT)
        self.assert_conflict("b/comp", True)

    def test_new_hard_link_conflicts(self):
        for path in ("a/missing", "a/comp", "a/new/deep"):
            with FileLock(path, client=self.first):
                self.publish_with_link(path, "b/link")
                self.assert_conflict("b/link", True)
            self.assert_conflict("b/link", False)
            os.remove("b/link")

    def test_link_is_moved_to_locked_path_during_wait(self):
        resolution = resolve_path(b"a/comp", b"", read_boot_id(), False, True)
        self.name = os.fsdecode(resolution.path_names[0].name)
        with FileLock("a/missing", client=self.first):
            with FileLock("a/comp", client=self.first):
                lock = FileLock("b/hard", TIMEOUT, client=self.second)
                waiter = self.executor.submit(lock.acquire)
                self.wait_for_entries(1, 1)
                time.sleep(0.02)  # The change time advances in ticks of up to 10 ms.
                os.rename("a/comp", "a/missing")
            time.sleep(0.5)
            self.assertFalse(waiter.done())
        waiter.result(TIMEOUT)

    def test_wait_for_path_that_cannot_be_examined_is_bounded(self):
        hide_paths = mock.patch("loftlock._links.LinkSearch._check_link", return_value=None)
        shorten_timeout = mock.patch("loftlock._hold._POSSIBLE_LINK_TIMEOUT", 0.2)
        with FileLock("a/job", client=self.first), hide_paths, shorten_timeout:
            os.link("b/comp", "b/link")
            with self.assertRaisesRegex(loftlock.UnavailableError, "cannot examine"):
                FileLock("b/link", TIMEOUT, client=self.second).acquire()

    def publish_with_link(self, path, link_path):
        os.makedirs(os.path.dirname(path), exist_ok=True)
        Path(f"{path}.tmp").touch()
        os.rename(f"{path}.tmp", path)
        os.link(path, link_path)

    def test_new_hard_link_is_found_among_many_locks(self):
        third = loftlock.Client(self.cluster.get_socket_path(3))
        self.addCleanup(third.close)
        # One listing has at most 4,096 locks.
        for index, client in enumerate([self.first, self.second, third] * 1400):
            lock = FileLock(f"{self.root}/b/{index}", client=client, confirm_release=False)
            self.addCleanup(lock.acquire().lock.release)
        with FileLock("a/missing", client=self.first):
            self.publish_with_link("a/missing", "b/link")
            self.assert_conflict("b/link", True)
            self.assert_conflict("b/hard", False)

    def test_value_is_invalid_after_write_through_other_link(self):
        link = f"{self.root}/b/dangling"
        with FileLock(link, mode=Mode.NL, client=self.first):
            for path, expected in (
                (link, link.encode()[:64].ljust(64, b"\0")),
                ("a/missing", None),
            ):
                with FileLock(path, client=self.first) as writer:
                    writer.grant.value = path.encode()[:64]
                with FileLock(link, client=self.second, read_value=True) as reader:
                    self.assertEqual(reader.grant.value, expected)

    def test_working_directory_is_renamed_during_resolution(self):
        os.chdir("a/v2")
        get_directory = os.getcwdb

        def rename_after_call():
            directory = get_directory()
            with contextlib.suppress(FileNotFoundError):
                os.rename(f"{self.root}/a", f"{self.root}/renamed")
            return directory

        with mock.patch("os.getcwdb", rename_after_call), FileLock("comp", client=self.first):
            self.assert_conflict(f"{self.root}/renamed/v2/comp", True)

    def test_release_closes_descriptor(self):
        descriptor_count = len(os.listdir("/proc/self/fd"))
        with FileLock("b/comp", client=self.first) as lock:
            grant = lock.grant
            os.remove("b/comp")
            Path("b/unrelated").touch()  # ext4 gives it the inode number that was freed last.
            self.assert_conflict("b/unrelated", False)
        self.assertTrue(grant.is_released)
        self.assertLessEqual(len(os.listdir("/proc/self/fd")), descriptor_count)

    def test_unresolvable_path_names_cause_and_alternative(self):
        os.symlink("loop", "loop")
        with self.assertRaisesRegex(loftlock.StorageError, "symbolic links.*use Lock"):
            FileLock("loop/a", client=self.first).acquire()

    def test_conversion_locks_file_that_was_created_after_grant(self):
        with FileLock("a/missing", mode=Mode.NL, client=self.first) as lock:
            self.publish_with_link("a/missing", "b/link")
            inode_name = resolve_path(b"b/link", b"", read_boot_id(), False).names[-1].name
            with Lock(inode_name, client=self.second):
                self.assertRaises(Timeout, lock.grant.convert, Mode.EX, 0)
                self.assertEqual(lock.grant.mode, Mode.NL)
            self.assert_conflict("b/link", False)
            lock.grant.convert(Mode.EX, TIMEOUT)
            self.assertFalse(self.is_path_available(inode_name, Lock))
            lock.grant.convert(Mode.NL, TIMEOUT)
            self.assert_conflict("b/link", False)
            lock.grant.convert(Mode.EX, TIMEOUT)
        self.assert_conflict("b/link", False)

    def assert_conflict_in_container(self, mount_arguments, path):
        """Try `path` in a mount namespace that has one more mount."""
        program = (
            "import loftlock, sys\n"
            "client = loftlock.Client(sys.argv[2])\n"
            "try: loftlock.FileLock(sys.argv[1], 0, client=client).acquire()\n"
            f"except loftlock.Timeout: sys.exit({CONFLICT_STATUS})"
        )
        script = f'mount {mount_arguments} && exec "$0" "$@"'
        command = ["unshare", "-m", "sh", "-c", script, sys.executable, "-c", program]
        environment = {**os.environ, "PYTHONPATH": PACKAGE_DIRECTORY}
        status = subprocess.call([*command, path, self.cluster.get_socket_path(2)], env=environment)
        self.assertEqual(status, CONFLICT_STATUS, mount_arguments)

    @unittest.skipUnless(os.geteuid() == 0, "needs root")
    def test_caller_with_other_mounts_conflicts(self):
        with FileLock("a/new/deep", client=self.first):
            with self.subTest("bind mount"):
                self.assert_conflict_in_container("--bind a b", "b/new/deep")
            self.publish_with_link("a/new/deep", "b/link")
            with self.subTest("hidden link"):
                self.assert_conflict_in_container("-t tmpfs tmpfs a", "b/link")
        Path("boot_id").write_text("11111111-2222-3333-4444-555555555555\n")
        with FileLock("a/comp", client=self.first), self.subTest("boot ID"):
            arguments = "--bind boot_id /proc/sys/kernel/random/boot_id"
            self.assert_conflict_in_container(arguments, "b/hard")

    def try_lock_in_namespace(self, setup, path):
        """Return the error of a try-lock that follows the statement `setup`."""
        program = (
            "import loftlock, os, sys\n"
            "client = loftlock.Client(sys.argv[2])\n"
            "with loftlock.FileLock('mount-2/unrelated', 0, client=client): pass\n"
            f"{setup}\n"
            "try: loftlock.FileLock(sys.argv[1], 0, client=client).acquire()\n"
            "except loftlock.LoftlockError as error: print(error, flush=True)\n"
            "os._exit(0)"  # A chroot lacks libgcc_s, without which pthread_exit aborts.
        )
        command = ["unshare", "-m", sys.executable, "-c", program]
        command += [path, self.cluster.get_socket_path(2)]
        environment = {**os.environ, "PYTHONPATH": PACKAGE_DIRECTORY}
        return subprocess.check_output(command, env=environment, text=True)

    @unittest.skipUnless(os.geteuid() == 0 and os.path.exists("/dev/fuse"), "needs root and FUSE")
    def test_caller_with_other_root_conflicts_or_is_refused(self):
        self.start_mount(1)
        self.start_mount(2)
        os.makedirs("mount-1/root/proc")
        chroot = "os.system('{}mount -R /proc mount-2/root/proc'); os.chroot('mount-2/root')"
        other_root = f"/proc/{os.getpid()}/root{self.root}"
        for setup, path, expected in (
            (chroot.format(""), "/scene", "not a mount point"),
            (chroot.format("mount -B mount-2/root mount-2/root; "), "/scene", "would block"),
            ("os.system('umount mount-2')", f"{other_root}/mount-2/root/scene", "namespace"),
            ("os.system('mount -B /proc b')", f"b/{os.getpid()}/cwd/a/comp", "namespace"),
            (f"os.chdir({other_root!r})", "a/comp", "namespace"),
            ("os.chdir('a'); os.system('mount -t tmpfs tmpfs ../a')", "comp", "covered"),
        ):
            with self.subTest(setup), FileLock("mount-1/root/scene", client=self.first):
                self.assertIn(expected, self.try_lock_in_namespace(setup, path))
        os.mkdir("a/proc")
        with FileLock("a/new/deep", client=self.first):
            setup = "os.system('mount -B a a; mount -R /proc a/proc'); os.chroot('a')"
            error = self.try_lock_in_namespace(setup, "/new/deep")
            self.assertIn("would block", error)
        host_root = "mount -t tmpfs tmpfs b; mkdir b/proc b/missing; mount -R /proc b/proc"
        for command in ("mount -B / b", host_root):
            with self.subTest(command), FileLock("/missing/comp", client=self.first):
                error = self.try_lock_in_namespace(f"os.system({command!r})", "b/missing/comp")
                self.assertIn("would block", error)

    @unittest.skipUnless(os.access("/", os.W_OK), "needs to create a directory in /")
    def test_link_in_new_top_directory_conflicts(self):
        directory = f"/loftlock-test-{os.urandom(8).hex()}"
        with FileLock(f"{directory}/comp", client=self.first):
            os.mkdir(directory)
            self.addCleanup(shutil.rmtree, directory)
            os.mknod(f"{directory}/comp")
            os.link(f"{directory}/comp", f"{directory}/link")
            self.assertRaises(Timeout, FileLock(f"{directory}/link", 0, client=self.second).acquire)

    def test_lock_in_removed_directory_covers_no_new_directory(self):
        for name in "cdef":
            os.mkdir(name)
            with FileLock(f"{self.root}/{name}/.lock", client=self.first):
                os.rmdir(name)
                os.mkdir(f"{name}-next")
                lock = FileLock(f"{self.root}/{name}-next/.lock", 0, client=self.second)
                with lock:
                    self.assertTrue(lock.is_locked)

    @unittest.skipUnless(os.geteuid() == 0 and os.path.exists("/dev/fuse"), "needs root and FUSE")
    def test_relative_path_is_no_name_of_a_mount(self):
        self.start_mount(1)
        mount_root = os.getxattr("mount-1", "system.loftlock.source").decode()
        lockspace = os.getxattr("mount-1", "system.loftlock.flock").partition(b"\0")[0].decode()
        for link, is_refused in (("source" + mount_root, False), ("path", True)):
            os.makedirs(os.path.dirname(link) or ".", exist_ok=True)
            os.symlink(f"{self.root}/mount-1", link)
            lock = FileLock(f"{link}/scene", 0, lockspace=lockspace, client=self.first)
            with self.subTest(link, client="Python"):
                if is_refused:
                    self.assertRaisesRegex(loftlock.StorageError, "absolute path", lock.acquire)
                else:
                    with lock:
                        self.assertTrue(lock.is_locked)
            with self.subTest(link, client="run"):
                flags = (f"-nE{CONFLICT_STATUS}", f"--lockspace={lockspace}")
                status = self.cluster.run_command("run", *flags, f"{link}/scene", "true")
                self.assertEqual(status, os.EX_DATAERR if is_refused else 0)

    @contextlib.contextmanager
    def pause_process(self, process):
        process.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: is_stopped(process.pid), "the process has stopped")
            yield
        finally:
            process.send_signal(signal.SIGCONT)

    @unittest.skipUnless(os.geteuid() == 0 and os.path.exists("/dev/fuse"), "needs root and FUSE")
    def test_timeout_applies_to_storage_that_does_not_answer(self):
        mount = self.start_mount(1)
        lock = FileLock(f"{self.root}/mount-1/first", 0.1, client=self.first)
        async_lock = loftlock.AsyncFileLock(f"{self.root}/mount-1/second", 0.1, client=self.first)
        loop = asyncio.new_event_loop()
        self.addCleanup(loop.close)
        list_blocking_mountpoints.cache_clear()
        with self.pause_process(mount):
            self.assertIsInstance(self.executor.submit(lock.acquire).exception(3), Timeout)
            acquisition = self.executor.submit(loop.run_until_complete, async_lock.acquire())
            self.assertIsInstance(acquisition.exception(3), Timeout)
        wait_until(lambda: not is_any_path_being_resolved(), "no call keeps the mount busy")

    @unittest.skipUnless(os.geteuid() == 0 and os.path.exists("/dev/fuse"), "needs root and FUSE")
    def test_release_succeeds_beside_stopped_mount(self):
        mount = self.start_mount(1)
        self.start_mount(2)
        lock = FileLock("mount-1/comp", client=self.first, thread_local=False)
        lock.acquire()
        os.utime("mount-2/comp")  # The first mount's kernel drops the file's attributes.
        with self.pause_process(mount):
            self.assertIsNone(self.executor.submit(lock.release).exception(3))

    @unittest.skipUnless(os.geteuid() == 0 and os.path.exists("/dev/fuse"), "needs root and FUSE")
    @mock.patch("loftlock._grant._MOUNT_CHECK_TIMEOUT", TIMEOUT)
    def test_release_reports_link_retargeted_on_mount(self):
        self.start_mount(1)
        os.symlink("v2", "mount-1/version")
        with FileLock("mount-1/version/comp", client=self.first):
            os.rename("mount-1/comp", "mount-1/v2/comp")
        lock = FileLock("mount-1/version/comp", client=self.first)
        lock.acquire()
        self.assertRaisesRegex(OSError, "busy", os.remove, "mount-1/version")
        os.symlink("v3", "a/next")  # The source bypasses the mount.
        os.rename("a/next", "a/version")
        wait_until(lambda: os.readlink("mount-1/version") == "v3", "the mount shows the new link")
        self.assertRaisesRegex(loftlock.PathChangedError, "v3", lock.release)

    def start_mount(self, node):
        mountpoint = f"{self.root}/mount-{node}"
        os.mkdir(mountpoint)
        socket_flag = f"--socket={self.cluster.get_socket_path(node)}"
        command = [get_binary(), "mount", socket_flag, f"{self.root}/a", mountpoint]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        self.addCleanup(process.communicate)
        self.addCleanup(process.terminate)
        self.assertTrue(process.stdout.readline().startswith("ready"))
        return process

    @unittest.skipUnless(os.geteuid() == 0 and os.path.exists("/dev/fuse"), "needs root and FUSE")
    def test_locks_on_mount_conflict_with_flock(self):
        self.start_mount(1)
        self.start_mount(2)
        with open("mount-1/comp") as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            self.assert_conflict("mount-2/comp", True)
            self.assertTrue(self.is_path_available("mount-2/comp", mode=Mode.PR))
        self.assert_conflict("mount-2/comp", False)
        for name in ("comp", "new", "other"):
            flock = ["flock", f"-nE{CONFLICT_STATUS}", f"mount-2/{name}", "true"]
            if name != "new":
                status = self.cluster.run_command("run", f"mount-1/{name}", *flock)
                self.assertEqual(status, CONFLICT_STATUS, name)
            with FileLock(f"mount-1/{name}", client=self.first):
                self.assertEqual(subprocess.call(flock), CONFLICT_STATUS, name)
        with FileLock("mount-1/deep/missing", client=self.first):
            os.mkdir("mount-1/deep")
            self.assert_conflict("mount-2/deep/missing", True)
            flock[2] = "mount-2/deep/missing"
            self.assertEqual(subprocess.call(flock), CONFLICT_STATUS)
            self.publish_with_link("mount-1/deep/missing", "mount-1/link")
            self.assert_conflict("mount-2/link", True)
            flock[2] = "mount-2/link"
            self.assertEqual(subprocess.call(flock), CONFLICT_STATUS)

    @unittest.skipUnless(os.geteuid() == 0 and os.path.exists("/dev/fuse"), "needs root and FUSE")
    def test_try_lock_on_mount_waits_for_closed_file(self):
        self.start_mount(2)
        lockspace, name = os.getxattr("mount-2/comp", "system.loftlock.flock").decode().split("\0")
        # These are the locks of a mount whose RELEASE request is still queued.
        held = Lock(name, client=self.first, lockspace=lockspace)
        held.acquire()
        held_grant = held.grant

        def release_grants(close_grant, _):
            held_grant.release()
            close_grant.release()

        name = name.replace("flock", "close")
        Lock(name, client=self.first, lockspace=lockspace, on_blocking=release_grants).acquire()
        self.assertTrue(self.is_path_available("mount-2/comp"))
