"""Add up the whole fleet's mileage in one row. Run as many as you like, and kill or pause any of them.

There is no row for each van to hold an offset. So the checkpoints are stored with the total, and fences keep
a worker that has been replaced from adding the batch that it still holds.
"""

import argparse
import contextlib
import sqlite3

import tidelog

# SQL has no unsigned 64-bit integers. In hex, hashes compare as they should.
SCHEMA = """
    CREATE TABLE IF NOT EXISTS fleet (id PRIMARY KEY, metres, readings);
    CREATE TABLE IF NOT EXISTS fences (first, last, fence, PRIMARY KEY (first, last));
    CREATE TABLE IF NOT EXISTS places (first, last, checkpoint, PRIMARY KEY (first, last));
    INSERT OR IGNORE INTO fleet VALUES (0, 0, 0);
"""
CLAIM = "INSERT INTO fences VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET fence = max(fence, excluded.fence)"
LATER_CLAIM = "SELECT 1 FROM fences WHERE last >= ? AND first <= ? AND fence > ?"
QUIET_S = 2


def in_hex(hashes: tidelog.HashRange) -> tuple[str, str]:
    return f"{hashes.first:016x}", f"{hashes.last:016x}"


def claim(database: sqlite3.Connection, member: tidelog.GroupMember, gained: tidelog.Gained) -> None:
    """Shut out the hashes' earlier owners, and go on from where they got to."""
    with database:
        database.execute("BEGIN IMMEDIATE")
        database.execute(CLAIM, (*in_hex(gained.hashes), gained.fence))
        for (checkpoint,) in database.execute("SELECT checkpoint FROM places"):
            member.start_from(checkpoint)


def add(
    database: sqlite3.Connection, member: tidelog.GroupMember, fence: int, records: list[tidelog.Record]
) -> bool:
    """Add the readings and store the place, unless this worker has been replaced."""
    places = [(*in_hex(hashes), checkpoint) for hashes, checkpoint in member.checkpoints().items()]
    with database:
        database.execute("BEGIN IMMEDIATE")
        if any(database.execute(LATER_CLAIM, (first, last, fence)).fetchone() for first, last, _ in places):
            return False
        metres = sum(int(record.value) for record in records)
        database.execute(
            "UPDATE fleet SET metres = metres + ?, readings = readings + ?", (metres, len(records))
        )
        database.executemany("REPLACE INTO places VALUES (?, ?, ?)", places)
        return True


def store_place(path: str, member: tidelog.GroupMember, fence: int) -> bool:
    """After a quiet spell. A place that stayed behind other workers' readings would expire with them."""
    with contextlib.closing(sqlite3.connect(path, timeout=0, isolation_level=None)) as database:
        try:
            return add(database, member, fence, [])
        except sqlite3.OperationalError:
            return False  # The database is busy, and this can wait.


def main(stream: str, path: str, until_end: bool) -> None:
    database, fence = sqlite3.connect(path, timeout=300, isolation_level=None), 0
    stored: dict[tidelog.HashRange, str] = {}
    database.executescript("PRAGMA synchronous = EXTRA;" + SCHEMA)
    with tidelog.Client().join(stream, "fleet-total", until_end=until_end) as member:
        while True:
            try:
                event = member.next_event(timeout=QUIET_S)
            except tidelog.Timeout:
                if member.checkpoints() != stored and store_place(path, member, fence):
                    stored = member.checkpoints()
                continue
            if event is None:
                break
            if isinstance(event, tidelog.Gained):
                claim(database, member, event)
                fence = event.fence
            elif isinstance(event, list):
                print(f"received {len(event)}", flush=True)
                print("added" if add(database, member, fence, event) else "fenced off", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stream", default="distances")
    parser.add_argument("--database", default="billing.db")
    parser.add_argument("--until-end", action="store_true", help="stop once all saved so far is added")
    args = parser.parse_args()
    main(args.stream, args.database, args.until_end)
