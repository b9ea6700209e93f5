import asyncio
import contextlib
import fcntl
import os
import resource
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from loftlock import (
    AsyncFileLock,
    FileLock,
    MultiLock,
    PathChangedError,
    UnavailableError,
    _pathchange,
)

from .support import ClusterTestCase, wait_until
from .test_trees import pretend_mount


def has_changed_path(lock):
    try:
        lock.grant.check_valid()
    except (PathChangedError, UnavailableError) as error:
        return isinstance(error, PathChangedError)
    return False


class PathChangeTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir(directory.name)
        self.root = os.getcwd()
        for name in ("a", "b"):
            os.mkdir(name)
            Path(name, "comp").touch()
        os.symlink("a", "current")

    def hold_path(self, path, client):
        lock = FileLock(path, client=client)
        lock.acquire()
        return lock

    def test_retargeted_link_is_reported(self):
        lock = self.hold_path("current/comp", self.first)
        os.remove("current")
        self.assertTrue(lock.grant.is_valid)
        os.symlink("b", "current")
        self.assertFalse(lock.grant.is_valid)
        self.assertRaisesRegex(PathChangedError, "leads to", lock.grant.check_valid)
        self.assertRaises(PathChangedError, lock.release)
        with FileLock("a/comp", 0, client=self.second):
            self.assertFalse(lock.is_locked)

    def test_retargeted_link_is_reported_by_release_in_suspension(self):
        for lock_type, name in ((FileLock, "current/comp"), (MultiLock, ["current/comp"])):
            lock = lock_type(name, client=self.first)
            lock.acquire()
            target = "b" if os.readlink("current") == "a" else "a"
            os.remove("current")
            os.symlink(target, "current")
            with mock.patch.object(type(lock.grant), "_has_lease", return_value=False):
                self.assertRaises(PathChangedError, lock.release)

    def test_own_set_is_no_other_holder(self):
        with MultiLock(["b/comp"], client=self.first), FileLock("a/comp", client=self.first):
            os.rename("a/comp", "b/comp")

    def test_cache_coherence_keeps_record_lock(self):
        is_free = "import fcntl; fcntl.lockf(open('a/comp', 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
        with pretend_mount(self.root, b"nfs4 server:/show", 1), open("a/comp", "r+") as file:
            fcntl.lockf(file, fcntl.LOCK_EX)
            for lock_type, name in ((FileLock, "a/comp"), (MultiLock, ["a/comp"])):
                with lock_type(name, client=self.first):
                    pass
            result = subprocess.run(
                [sys.executable, "-c", is_free], capture_output=True, check=False
            )
        self.assertIn(b"BlockingIOError", result.stderr)

    def test_writer_may_switch_its_locked_link(self):
        with FileLock("current", client=self.first) as lock:
            os.remove("current")
            os.symlink("b", "current")
            self.assertFalse(lock.grant.is_valid)
        lock.acquire()
        with FileLock("a", client=self.second):
            os.remove("current")
            os.symlink("a", "current")
            wait_until(lambda: not lock.grant.is_valid and lock.grant._watch.change, "it is found")
            self.assertRaisesRegex(PathChangedError, "also holds", lock.release)

    def test_asynchronous_release_reports_retargeted_link(self):
        async def retarget_under_lock():
            async with AsyncFileLock("current/comp", client=self.first):
                os.remove("current")
                os.symlink("b", "current")

        self.assertRaises(PathChangedError, asyncio.run, retarget_under_lock())

    def test_file_moved_to_locked_path_is_reported_to_both(self):
        locks = [self.hold_path("b/comp", self.first), self.hold_path("a/missing", self.second)]
        os.rename("b/comp", "a/missing")
        wait_until(lambda: all(map(has_changed_path, locks)), "both report the change")
        for lock in locks:
            self.assertRaisesRegex(PathChangedError, "after a rename", lock.release)

    def test_rename_beside_incomplete_dumps_is_reported(self):
        request_admin, partial_counts = _pathchange.request_admin, [0]

        def request_partial_dump(*arguments):
            dump = yield from request_admin(*arguments)
            partial_counts[0] -= 1
            partial = {"granted": [], "demoted_node": 9, "omitted_count": 1}
            return {**dump, **partial} if partial_counts[0] >= 0 else dump

        lock, other = self.hold_path("a/missing", self.first), self.hold_path("b/comp", self.second)
        os.rename("b/comp", "a/missing")
        with mock.patch.object(_pathchange, "request_admin", request_partial_dump):
            partial_counts[0] = 4
            self.assertFalse(lock.grant.is_valid)
            self.assertRaises(UnavailableError, lock.grant.check_valid)
            self.assertRaisesRegex(PathChangedError, "after a rename", lock.release)
            other.release()
            with FileLock("a/new", client=self.first) as writer:
                Path("a/new").touch()
                partial_counts[0] = 10**6
                wait_until(lambda: writer.grant.is_valid, "a try-lock shows no other holder")

    def test_covered_changes_are_not_reported(self):
        with FileLock("a/new", client=self.first) as final, FileLock("b/comp", client=self.first):
            for source in ("b/comp", "a/comp"):
                os.rename(source, "a/new")
                wait_until(lambda: final.grant.is_valid, "the daemon answers within 1 s")
            os.rename("a", "c")

    def list_pins(self):
        targets = {}
        for name in os.listdir("/proc/self/fd"):
            with contextlib.suppress(OSError):
                targets[int(name)] = os.readlink(f"/proc/self/fd/{name}")
        return [number for number, target in targets.items() if target.startswith(self.root)]

    def test_missing_files_share_one_descriptor(self):
        locks = [self.hold_path(f"a/frame.{frame}", self.first) for frame in range(3)]
        for lock in locks:
            self.assertEqual(len(self.list_pins()), 1)
            lock.release()
        self.assertEqual(self.list_pins(), [])

    @unittest.skipIf(resource.getrlimit(resource.RLIMIT_NOFILE)[0] < 4096, "needs 4096 descriptors")
    def test_pin_leaves_the_descriptors_of_select(self):
        with FileLock("a/comp", client=self.first):
            self.assertGreaterEqual(min(self.list_pins()), 1024)
