"""Commits rows to an SQLite database, and prints the ID of each after its commit.

Usage: sqlite_writer.py DATABASE JOURNAL_MODE FIRST_ID

Each line of the standard input asks for one transaction, which also increments a counter. After an
error other than a busy database, the program prints the error and exits.
"""

import random
import sqlite3
import sys
import time


def run_script(connection: sqlite3.Connection, script: str) -> None:
    """Repeats script while the database is busy."""
    while True:
        try:
            connection.executescript(script)
            return
        except sqlite3.OperationalError as error:
            if str(error) != "database is locked":
                raise
            connection.rollback()
            time.sleep(random.random() / 100)


def main() -> None:
    connection = sqlite3.connect(sys.argv[1], timeout=0.02, isolation_level=None)
    try:
        run_script(
            connection,
            f"""PRAGMA journal_mode = {sys.argv[2]};
            CREATE TABLE IF NOT EXISTS frames (id INTEGER PRIMARY KEY, data BLOB);
            CREATE TABLE IF NOT EXISTS counter AS SELECT 0 AS row_count""",
        )
        for row_id, _ in enumerate(sys.stdin, int(sys.argv[3])):
            run_script(
                connection,
                f"""BEGIN IMMEDIATE;
                INSERT INTO frames VALUES ({row_id}, randomblob(3000));
                UPDATE counter SET row_count = row_count + 1;
                COMMIT""",
            )
            print(row_id, flush=True)
    except sqlite3.Error as error:
        print(error, flush=True)


if __name__ == "__main__":
    main()
