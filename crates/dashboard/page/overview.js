// The first page: a row for each stream.

import { byId, bytes, count, duration, element, rough, row } from "./format.js";

// The supplied alert has the same threshold.
const BEHIND_S = 300;

function lag({ worst, may_be_worse }) {
  if (!worst || worst.lag_seconds === null) return may_be_worse ? "?" : "–";
  const age = worst.lag_seconds ? duration(1000 * worst.lag_seconds) : "none";
  return may_be_worse ? `${age} or more` : age;
}

function streamRow(stream) {
  const { name, partitions, records_per_s, bytes_per_s, size_bytes, worst } = stream;
  return row(
    { className: worst?.lag_seconds > BEHIND_S ? "warn" : "" },
    element("a", { href: `#${name}` }, name),
    rough(records_per_s),
    `${bytes(bytes_per_s)}/s`,
    bytes(size_bytes),
    count(partitions),
    lag(stream),
    worst ? rough(worst.lag) : "",
    worst?.name ?? "",
  );
}

// The rows keep their order and their links, so that none moves away from under a pointer or loses the focus.
export function showStreams({ streams, not_shown }) {
  const [table, sorted] = [byId("streams"), streams.toSorted((a, b) => a.name.localeCompare(b.name))];
  const rows = sorted.map(streamRow);
  const names = (list) => `${[...list].map((it) => it.cells[0].textContent)}`;
  if (names(table.rows) !== names(rows)) table.replaceChildren(...rows);
  else {
    rows.forEach((fresh, place) => {
      const shown = table.rows[place];
      shown.className = fresh.className;
      [...fresh.cells].slice(1).forEach((cell, column) => shown.cells[column + 1].replaceWith(cell));
    });
  }
  byId("empty").hidden = streams.length > 0 || not_shown > 0;
  showStreamsNote(not_shown ? `${count(not_shown)} more streams or groups have no figures.` : "");
}

export function showStreamsNote(words) {
  byId("streams-note").textContent = words;
}
