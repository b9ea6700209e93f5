import os
import subprocess
from unittest import mock

from loftlock import _scope
from loftlock._hold import Hold

from . import test_trees


class StarvationTest(test_trees.TreeTestCase):
    def test_attempt_outlasts_a_holder_of_an_hour(self):
        holder = self.hold(self.frame, self.second, thread_local=False)
        create_member_hold = Hold.create_member_hold

        def shorten_attempt(hold, member, flags, timeout):
            if timeout > 3600:
                holder.release()
                return create_member_hold(hold, member, flags, timeout)
            return create_member_hold(hold, member, flags, 0.01)

        def skip_pause(*_):
            yield from ()

        shortened = mock.patch.object(Hold, "create_member_hold", shorten_attempt)
        with shortened, mock.patch.object(_scope.ScopeRequest, "_pause", skip_pause):
            self.hold(self.tree, tree=True)

    def test_file_is_replaced_in_each_attempt(self):
        os.mkdir(self.root + "/source")
        mountpoint = test_trees.EnforcementTest.start_mount(self, 2)
        create_plan = _scope._create_plan

        def create_outdated_plan(*arguments):
            plan = create_plan(*arguments)
            # The rename waits once the lock has its guard. Node 2 has none of the job's processes.
            script = "touch new; exec timeout -s KILL 1 mv new frame"
            subprocess.run(["sh", "-c", script], cwd=mountpoint, check=False)
            return plan

        path = test_trees.EnforcementTest.start_mount(self, 1) + "/frame"
        with mock.patch.object(_scope, "_create_plan", create_outdated_plan):
            self.hold(path, enforce=True).release()
