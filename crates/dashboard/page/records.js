// The newest records of the key that is being followed.

import { byId, bytes, row } from "./format.js";

const MAX_ROWS = 100;
const clock = new Intl.DateTimeFormat("sv", {
  ...{ year: "numeric", month: "2-digit", day: "2-digit" },
  ...{ hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits: 3 },
});
const time = (ms) => clock.format(ms).replace(",", ".");

export function clearRecords(key) {
  byId("key-card").hidden = !key;
  byId("key-records").replaceChildren();
  showRecordsNote("Reading…");
}

export function showRecordsNote(words) {
  byId("key-note").textContent = words;
}

// `since` is the time at which reading began, or null if that was the start of the stream.
export function addRecords({ records, more }, since) {
  const rows = byId("key-records");
  for (const { saved_at, partition, offset, key_seq, value, value_bytes } of records) {
    const cells = [time(saved_at), `${partition}`, offset, key_seq ?? "–", bytes(value_bytes), value];
    rows.prepend(row({ title: value }, ...cells));
  }
  while (rows.children.length > MAX_ROWS) rows.lastChild.remove();

  const when = since === null ? "" : ` since ${time(since).slice(0, -4)}`;
  if (more) showRecordsNote("Still reading: there may be newer ones.");
  else if (rows.children.length === MAX_ROWS) showRecordsNote(`The newest ${MAX_ROWS}.`);
  else if (rows.children.length > 0) showRecordsNote(`All${when || " of them"}, newest first.`);
  else showRecordsNote(`This key has none${when}.${when && " Choose a longer span to look further back."}`);
}
