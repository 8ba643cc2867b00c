"""Add up each van's mileage in a SQL database. Run as many as you like, and kill any of them.

The group delivers every reading at least once and in order. Each van's row holds the offset and the number
of the last reading in its total, and all change together, so a reading that comes again changes nothing.
"""

import argparse
import sqlite3

import tidelog

SCHEMA = """
    CREATE TABLE IF NOT EXISTS mileage (
        van         TEXT PRIMARY KEY,
        metres      BIGINT NOT NULL,
        readings    BIGINT NOT NULL,
        last_offset BIGINT NOT NULL,
        last_seq    BIGINT
    )
"""

# The database makes the check, not this process, which may have been replaced without knowing it.
# After a restore, a van may resend a reading that was billed and then lost. Only its number shows that.
ADD_READING = """
    INSERT INTO mileage VALUES (:van, :metres, 1, :offset, :seq)
    ON CONFLICT (van) DO UPDATE SET
        metres      = mileage.metres + excluded.metres,
        readings    = mileage.readings + 1,
        last_offset = excluded.last_offset,
        last_seq    = coalesce(excluded.last_seq, mileage.last_seq)
    WHERE excluded.last_offset > mileage.last_offset
      AND coalesce(excluded.last_seq > mileage.last_seq, TRUE)
"""


def connect(path: str) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=300, isolation_level="IMMEDIATE")
    # The group may forget a reading once we ask for the next, so by then it must be on disk.
    database.execute("PRAGMA synchronous = EXTRA")
    database.execute(SCHEMA)
    return database


def bill(database: sqlite3.Connection, records: list[tidelog.Record]) -> int:
    """Add the readings in one transaction, and say how many were new."""
    rows = [
        {"van": it.key.decode(), "metres": int(it.value), "offset": it.offset, "seq": it.key_seq}
        for it in records
    ]
    with database:
        return database.executemany(ADD_READING, rows).rowcount


def main(stream: str, path: str, until_end: bool) -> None:
    database = connect(path)
    with tidelog.Client().join(stream, "billing", until_end=until_end) as member:
        for records in member:
            print(f"received {len(records)}", flush=True)
            billed = bill(database, records)
            print(f"billed {billed}, repeats {len(records) - billed}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stream", default="distances")
    parser.add_argument("--database", default="billing.db")
    parser.add_argument("--until-end", action="store_true", help="stop once all saved so far is billed")
    args = parser.parse_args()
    main(args.stream, args.database, args.until_end)
