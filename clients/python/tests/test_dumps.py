"""Dumps that may lack the locks of the caller's own node."""

from __future__ import annotations

import unittest
from typing import Any
from unittest import mock

from loftlock import Kind, Mode, _job


class DumpTest(unittest.TestCase):
    def test_dump_that_may_lack_the_job_is_incomplete(self) -> None:
        hold = mock.Mock()
        hold.connection.node = 1
        member = _job.Member(b"default", b"/a", Kind.WRITE, Mode.EX)
        cases: list[tuple[dict[str, Any], bool]] = [
            ({}, True),
            ({"demoted_node": 3}, True),
            ({"demoted_node": 2}, False),
            ({"demoted_node": 1}, False),
            ({"granted": [{"node": 1, "pid": 0, "mode": "EX"}]}, False),
        ]
        for fields, expected in cases:

            def request_admin(*_: object, dump: dict[str, Any] = fields) -> Any:
                yield from ()
                return {"master_node": 2, **dump}

            with self.subTest(fields), mock.patch.object(_job, "request_admin", request_admin):
                with self.assertRaises(StopIteration) as stopped:
                    next(_job.query_relatives(hold, member))
                self.assertEqual(stopped.exception.value.is_complete, expected)
