"""MultiLock. `first` and `second` are on different nodes."""

import asyncio
import fcntl
import os
import pickle
import random
import signal
import subprocess
import tempfile
import threading

from loftlock import (
    MAX_SET_SIZE,
    AsyncMultiLock,
    FileLock,
    Lock,
    LockLostError,
    Mode,
    MultiLock,
    PathChangedError,
    SelfDeadlockError,
    Timeout,
)
from loftlock._path import resolve_path
from loftlock._pathset import list_members, resolve_files
from loftlock._volume import read_boot_id

from . import test_trees
from .cluster import Cluster, get_binary
from .support import TIMEOUT, ClusterTestCase, wait_until


class SetTestCase(ClusterTestCase):
    def list_frames(self, count, directory=None):
        return [f"{directory or self.name}/beauty.{frame:05}.exr" for frame in range(count)]

    def wait_until_free(self, names, **options):
        with MultiLock(names, TIMEOUT, client=self.second, **options):
            pass

    def wait_for_waiter(self, name):
        wait_until(lambda: self.second.get_locks(name)["waiting"], "the set waits")

    def hold_name(self, name):
        return Lock(name, TIMEOUT, client=self.second).acquire().lock.grant


class NameSetTest(SetTestCase):
    def test_invalid_arguments_name_their_cause(self):
        for paths, options, error, message in [
            ("/one/path", {}, TypeError, "several paths"),
            ([], {}, ValueError, "has 0 members"),
            (map(str, range(MAX_SET_SIZE + 1)), {}, ValueError, "more than 100000 members"),
            (["a", ""], {}, ValueError, "name has 0 bytes"),
            (["a\0"], {}, ValueError, "zero byte"),
            ({"a": "shared"}, {}, ValueError, "mode is 'shared'"),
            (["a"], {"read_value": True}, ValueError, "takes no read_value"),
        ]:
            with self.subTest(message), self.assertRaisesRegex(error, message):
                MultiLock(paths, **options)

    def test_members_have_their_modes_and_one_sequence(self):
        names = self.list_frames(9000)
        modes = dict.fromkeys(names, Mode.EX) | {names[1]: "PR", names[1].encode(): "CW"}
        with MultiLock(modes, TIMEOUT, exact=True, client=self.first) as lock:
            self.assertEqual(self.second.get_locks(names[1])["granted"][0]["mode"], "PW")
            self.assertFalse(self.is_available(names[-1], mode=Mode.CR))
            with self.assertRaises(SelfDeadlockError):
                Lock(names[5], client=self.first).acquire()
            sequence = lock.sequence
            self.assertTrue(lock.grant.is_valid)
        with Lock(names[0], 0, client=self.second) as later:
            self.assertGreater(later.sequence, sequence)
        self.assertTrue(self.is_available(names[-1]))

    def test_failed_set_keeps_no_lock(self):
        names = self.list_frames(300)
        blocker = self.hold_name(names[200])
        lock = MultiLock(names, exact=True, client=self.first)
        for arguments in ({"timeout": 0}, {"timeout": 0.05}, {"cancel_check": lambda: True}):
            with self.assertRaises(Timeout):
                lock.acquire(**arguments)
            self.wait_until_free(names[:200] + names[201:], exact=True)
        blocker.release()
        self.wait_until_free(names, exact=True)

    def test_canceled_task_keeps_no_lock(self):
        names = self.list_frames(3000)

        async def cancel_acquisitions():
            for step_count in range(1, 6):
                lock = AsyncMultiLock(names, exact=True, client=self.first)

                async def hold_set(lock=lock):
                    async with lock:
                        await asyncio.Event().wait()

                task = asyncio.ensure_future(hold_set())
                for _ in range(step_count**2):
                    await asyncio.sleep(0)
                task.cancel()
                await asyncio.wait([task])

        asyncio.run(cancel_acquisitions())
        self.wait_until_free(names, exact=True)

    def test_overlapping_sets_exclude_each_other(self):
        names, holders = self.list_frames(30), {}

        def hold_sets(seed):
            generator = random.Random(seed)
            for _ in range(20):
                members = generator.sample(names, generator.randint(1, 15))
                client = (self.first, self.second)[seed % 2]
                with MultiLock(members, TIMEOUT, exact=True, client=client):
                    self.assertEqual({holders.setdefault(name, seed) for name in members}, {seed})
                    client.get_locks(members[0])
                    for name in members:
                        del holders[name]

        list(self.executor.map(hold_sets, range(4)))

    def test_loss_is_reported(self):
        is_lost = threading.Event()
        options = {"exact": True, "client": self.first, "on_lost": lambda _: is_lost.set()}
        lock = MultiLock(self.list_frames(3), TIMEOUT, **options)
        lock.acquire()
        self.first.close()
        self.assertTrue(is_lost.wait(TIMEOUT))
        self.assertFalse(lock.is_locked)
        self.assertRaises(LockLostError, lock.release)


class LabelTest(SetTestCase):
    def test_invalid_labels_name_their_cause(self):
        for labels, message in [
            ({"a b": "c"}, "key is 'a b'"),
            ({"job": "a\nb"}, "without control characters"),
            ({"job": None}, "expected an integer, or text"),
            ({"job": "é" * 126}, "256 bytes"),
        ]:
            with self.subTest(message), self.assertRaisesRegex(ValueError, message):
                Lock(self.name, labels=labels)

    def test_timeout_names_each_holder_with_its_own_labels(self):
        self.acquire_grant(self.first, mode=Mode.PR, labels={"job": 1, "shot": "é=1"})
        self.acquire_grant(self.first, mode=Mode.PR)
        self.acquire_grant(self.first, mode=Mode.NL, labels={"job": 2})
        options = {"exact": True, "client": self.first, "labels": {"job": 3}}
        MultiLock([self.name], TIMEOUT, Mode.CR, **options).acquire()
        blockers = []

        def has_blockers():  # The query has a short timeout.
            with self.assertRaises(Timeout) as failure:
                Lock(self.name, 0, client=self.second).acquire()
            self.copied_error = pickle.loads(pickle.dumps(failure.exception))
            blockers[:] = self.copied_error.blockers
            return blockers

        wait_until(has_blockers, "a timeout has its blockers")
        labels = [blocker.get("labels") for blocker in blockers]
        self.assertEqual(labels, [{"job": "1", "shot": "é=1"}, None, {"job": "3"}])
        self.assertRegex(str(self.copied_error), rf"held in PR by '.+', process {os.getpid()} ")


class PathSetTest(SetTestCase):
    def setUp(self):
        super().setUp()
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.addCleanup(os.chdir, os.getcwd())
        self.root = os.path.realpath(directory.name)
        os.chdir(self.root)
        for name in ("a", "b"):
            os.mkdir(name)
            self.create_file(f"{name}/comp")
        os.symlink("a", "current")
        os.symlink("a", "path")
        os.symlink("../a/missing", "b/dangling")
        os.link("a/comp", "b/hard")

    def create_file(self, path):
        os.close(os.open(path, os.O_CREAT | os.O_WRONLY))

    def test_files_have_the_names_of_single_locks(self):
        paths = [
            "a/comp",
            "b/comp",
            "current/new",
            "path/new",
            "b/dangling",
            "b/hard",
            "a/",
            "a/..",
        ]
        paths += ["b/missing/x", "job", "current/../b/comp", "b/comp/x"]
        paths += [f"{self.root}/{path}" for path in paths] + ["/", "/proc", "/loftlock-missing/x"]
        requested = [(path.encode(), Mode.EX) for path in paths]
        for (path, mode), file in zip(requested, resolve_files(requested, b"", read_boot_id())):
            expected = resolve_path(path, b"", read_boot_id(), True)
            with self.subTest(path):
                self.assertCountEqual(file.members, list_members(expected, mode))
                # The last field has the mount points, which other tests change.
                for trace, expected_trace in zip(file.create_resolution().traces, expected.traces):
                    self.assertEqual(trace[:-1], expected_trace[:-1])
                self.assertEqual(list_members(expected, mode), sorted(file.members))

    def test_set_follows_changes_during_its_wait(self):
        holder = FileLock(f"{self.root}/b/new", TIMEOUT, client=self.second).acquire().lock
        lock = MultiLock(["b/new", "current/comp"], TIMEOUT, thread_local=False, client=self.first)
        acquisition = self.executor.submit(lock.acquire)
        self.wait_for_waiter(f"{self.root}/b/new")
        self.create_file("b/new")
        os.remove("current")
        os.symlink("b", "current")
        holder.release()
        acquisition.result()
        os.rename("b/new", "b/renamed")
        self.assertFalse(self.is_available("b/renamed", FileLock))
        self.assertFalse(self.is_available("b/comp", FileLock))
        lock.release()
        self.assertTrue(self.is_available("a/comp", FileLock))

    def test_conflict_names_the_path_and_covers_new_hard_links(self):
        with FileLock("a/first", TIMEOUT, client=self.second):
            self.create_file("a/first")
            os.link("a/first", "b/first")
            with self.assertRaises(Timeout) as failure:
                MultiLock(["b/comp", "b/first"], 0, client=self.first).acquire()
        self.assertEqual(failure.exception.lock_file, "b/first")

    def test_hard_link_is_found_among_more_locks_than_a_listing_holds(self):
        frames = self.list_frames(4200, "a")
        with MultiLock(frames, TIMEOUT, client=self.first):
            self.create_file(frames[-1])
            os.link(frames[-1], "b/last")
            with FileLock("b/hard", 3 * TIMEOUT, client=self.second):
                pass
            acquisition = self.executor.submit(self.wait_until_free, ["b/last"])
            command = [
                get_binary(),
                "locks",
                "--waiting",
                "--socket",
                self.cluster.get_socket_path(2),
            ]
            wait_until(
                lambda: frames[-1].encode() in subprocess.check_output(command), "the link waits"
            )
        acquisition.result()

    def test_release_reports_only_a_changed_path(self):
        frames = self.list_frames(200, "current")
        with MultiLock(frames, TIMEOUT, client=self.first) as lock:
            for frame in frames:
                self.create_file(frame)
            self.assertTrue(lock.grant.is_valid)
        lock.acquire()
        os.remove("current")
        os.symlink("b", "current")
        self.assertFalse(lock.grant.is_valid)
        self.assertRaisesRegex(PathChangedError, "leads to", lock.release)
        self.wait_until_free(self.list_frames(200, "a"))

    def test_release_reports_a_rename_from_another_holder(self):
        lock = MultiLock(["a/new", "a/other"], TIMEOUT, client=self.first).acquire().lock
        other = FileLock("b/comp", TIMEOUT, client=self.second).acquire().lock
        os.rename("b/comp", "a/new")
        self.assertRaisesRegex(PathChangedError, "after a rename", lock.release)
        other.release()

    def test_sets_do_not_deadlock_with_run(self):
        def run_commands(arguments):
            return [self.cluster.run_command("run", "-w20", *arguments, "true") for _ in range(5)]

        flags = (["--write=path/new", "--write=b/comp", "--write=current/x"], ["path/new"])
        results = [self.executor.submit(run_commands, arguments) for arguments in flags]
        while not all(result.done() for result in results):
            self.wait_until_free(["a/x", f"{self.root}/b/comp", "path/new"])
        self.assertEqual([result.result() for result in results], [[0] * 5] * 2)


class MountSetTest(test_trees.TreeTestCase):
    start_mount = test_trees.EnforcementTest.start_mount

    def test_listing_shows_the_frames_that_another_node_has_created(self):
        os.makedirs(self.root + "/source/shot")
        mounts = [self.start_mount(node) for node in (1, 2)]
        frames, others = ([f"{mount}/shot/f.{n:03}" for n in range(100)] for mount in mounts)
        command = ["run", "-n", "--write", f"{mounts[0]}/shot/f.###", "--frames=0-99", "true"]
        self.assertEqual(self.cluster.run_command(*command), 0)
        for frame in (others[50], others[99]):
            with open(frame, "wb") as file:
                fcntl.flock(file, fcntl.LOCK_EX)
                self.assertEqual(self.cluster.run_command(*command), 1)
                self.assertRaises(Timeout, MultiLock(frames, 0, client=self.first).acquire)
                fcntl.flock(file, fcntl.LOCK_UN)
            with MultiLock(frames, TIMEOUT, client=self.first), open(frame, "rb") as file:
                self.assertRaises(BlockingIOError, fcntl.flock, file, fcntl.LOCK_SH | fcntl.LOCK_NB)


class SetRestartTest(SetTestCase):
    def get_cluster(self):
        cluster = Cluster()
        self.addCleanup(cluster.close)
        return cluster

    def test_sets_outlast_a_restart(self):
        options = {"exact": True, "client": self.first, "thread_local": False}
        names, others = self.list_frames(500), self.list_frames(500, "/other")
        held = MultiLock(others, TIMEOUT, labels={"job": 7}, **options).acquire().lock
        released = MultiLock(self.list_frames(9, "/released"), TIMEOUT, **options).acquire().lock
        blocker, waiter = self.hold_name(names[250]), MultiLock(names, 3 * TIMEOUT, **options)
        acquisition = self.executor.submit(waiter.acquire)
        self.wait_for_waiter(names[250])

        os.kill(self.cluster.get_pid(1), signal.SIGTERM)
        wait_until(lambda: not self.cluster.is_running(1), "the daemon has exited")
        release = self.executor.submit(released.release)
        later = MultiLock(self.list_frames(9, "/later"), 3 * TIMEOUT, **options)
        later_acquisition = self.executor.submit(later.acquire)
        self.cluster.start_node(1)
        release.result()
        later_acquisition.result()
        for name in (others[0], others[-1], names[249], later.names[0]):
            self.assertFalse(self.is_available(name))
        self.assertEqual(self.second.get_locks(others[0])["granted"][0]["labels"], {"job": "7"})
        self.wait_until_free(released.names, exact=True)
        blocker.release()
        acquisition.result()
        for lock in (held, waiter, later):
            lock.release()
            self.wait_until_free(lock.names, exact=True)
