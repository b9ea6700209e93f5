import ast
import graphlib
import unittest
from pathlib import Path

import loftlock


class ImportTest(unittest.TestCase):
    def test_modules_have_no_cycle_even_for_annotations(self):
        imports = {
            path.stem: {
                node.module or alias.name
                for node in ast.walk(ast.parse(path.read_text()))
                if isinstance(node, ast.ImportFrom) and node.level
                for alias in node.names
            }
            for path in Path(loftlock.__file__).parent.glob("*.py")
        }
        self.assertIn("_wire", imports["_connection"])
        self.assertEqual(set(graphlib.TopologicalSorter(imports).static_order()), set(imports))
