"""Whether a dump is complete, for all who conclude from one that a lock does not exist."""

from __future__ import annotations

from typing import Any


def has_all_holders(dump: dict[str, Any]) -> bool:
    """Return whether `dump` lists every lock that is granted in a mode above NL."""
    is_partial = dump.get("demoted_node") or dump.get("omitted_count")
    return not is_partial or any(entry["mode"] == "EX" for entry in dump.get("granted") or ())


def has_local_holders(dump: dict[str, Any], local_node: int) -> bool:
    """Return whether `dump` lists the granted locks of the asking node, with their processes."""
    # A partial copy names the asking node if it lacks its locks.
    return dump.get("demoted_node") not in (dump["master_node"], local_node) and all(
        entry.get("sequence") for entry in dump.get("granted") or () if entry["node"] == local_node
    )
