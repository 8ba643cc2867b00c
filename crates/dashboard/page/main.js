// Asks the node for figures, for as long as the page is in sight, and hands them to the chart and the panels.

import { Chart } from "./chart.js";
import { byId, element } from "./format.js";
import { Lineage } from "./lineage.js";
import { showStreams, showStreamsNote } from "./overview.js";
import { forgetStream, showBusiest, showCluster, showGroups, showHealth, showNoGroups, showThroughput } from "./panels.js";
import { addRecords, clearRecords, showRecordsNote } from "./records.js";

const RETRY_MS = 1000;
const OVERVIEW_MS = 2000;
const TIMEOUT_MS = 15_000;
// A key's records are asked for once its typing has paused, and then again and again.
const TYPING_MS = 300;
const RECORDS_MS = { behind: 250, caughtUp: 2000 };

const chart = new Chart();
const troubles = new Map();
let names = [];
// The stream that is shown, which is null for the page of all, and the means to stop asking about it.
let watched = { stream: undefined, stop: new AbortController() };
// The means to stop asking about the key.
let stopKey = new AbortController();

async function ask(what, question, signal) {
  // Not relative to the page's own address, which may have a password in it.
  const url = new URL(
    `dashboard/${what}?${new URLSearchParams(question)}`,
    location.origin + location.pathname,
  );
  const signals = AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)].filter(Boolean));
  const response = await fetch(url, { signal: signals, cache: "no-store" }).catch(() => {
    throw new Error("This node does not answer. Any other node has the same dashboard.");
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

// Runs `step` again and again. Each time it says how long to wait.
async function repeat(step, onTrouble, signal) {
  while (!signal?.aborted) {
    const pause = await step().catch((error) => void (signal?.aborted || onTrouble(error.message)));
    await new Promise((resolve) => setTimeout(resolve, pause ?? RETRY_MS));
    // A hidden page gets no frames, so it asks nothing.
    await new Promise(requestAnimationFrame);
  }
}

function setTrouble(source, words) {
  troubles.set(source, words);
  byId("trouble").textContent = [...troubles.values()].find(Boolean) ?? "";
}

async function updateCluster() {
  const cluster = await ask("cluster");
  setTrouble("cluster", null);
  chart.setClock(cluster.now);
  showCluster(cluster);
  names = cluster.streams;
  offerStreams();
  return cluster.again_in;
}

function offerStreams() {
  const [menu, values] = [byId("stream"), ["", ...names]];
  if (!menu.length || `${[...menu.options].map((option) => option.value)}` !== `${values}`) {
    menu.replaceChildren(...values.map((value) => element("option", { value }, value || "All streams")));
  }
  const stream = names.find((name) => name === location.hash.slice(1)) ?? null;
  menu.value = stream ?? "";
  if (stream !== watched.stream) watch(stream);
}

function watch(stream) {
  watched.stop.abort();
  watched = { stream, stop: new AbortController() };
  const { signal } = watched.stop;
  document.body.classList.toggle("of-all", stream === null);
  let lineage = new Lineage(null);
  chart.show(lineage);
  chart.follow(null);
  clearRecords(null);
  showBusiest(null, "");
  forgetStream();
  setTrouble("stream", null);
  if (stream === null) return void repeat(updateOverview, showStreamsNote, signal);

  async function updateOverview() {
    showStreams(await ask("streams", {}, signal));
    return OVERVIEW_MS;
  }

  async function updateLineage() {
    const open = await ask("open", { stream }, signal);
    // A name may pass to a new stream, which has a new history and perhaps hashes keys another way.
    if (open.stream !== lineage.stream) {
      lineage = new Lineage(open.stream);
      followKey();
      readKey();
    }
    for (let more = true; more;) {
      const page = await ask(
        "history",
        { stream, ...(lineage.lastSealed && { after: lineage.lastSealed }) },
        signal,
      );
      if (page.stream === lineage.stream) lineage.takeHistory(page);
      more = page.more && page.stream === lineage.stream;
    }
    lineage.takeOpen(open);
    chart.show(lineage);
    showThroughput(open);
    setTrouble("stream", null);
    return open.again_in;
  }

  async function updateGroups() {
    const groups = await ask("groups", { stream }, signal);
    showGroups(groups);
    return groups.again_in;
  }

  repeat(updateLineage, (words) => setTrouble("stream", words), signal);
  repeat(updateGroups, showNoGroups, signal);
}

async function followKey() {
  const [{ stream, stop }, key] = [watched, byId("key").value];
  const answer = key && stream ? await ask("hash", { stream, key }, stop.signal).catch(() => null) : null;
  if (key === byId("key").value && stream === watched.stream) chart.follow(answer?.hash ?? null);
}

// Reads the key's records from the left edge of the chart, and keeps up with them.
function readKey() {
  stopKey.abort();
  stopKey = new AbortController();
  const [{ stream, stop }, key] = [watched, byId("key").value];
  const signal = AbortSignal.any([stop.signal, stopKey.signal]);
  clearRecords(stream && key);
  if (!stream || !key) return;

  let since, after;
  async function updateRecords() {
    if (!after) since = chart.since;
    const page = await ask("records", { stream, key, ...(after ? { after } : since && { since }) }, signal);
    after = page.checkpoint;
    addRecords(page, since);
    return page.more ? RECORDS_MS.behind : RECORDS_MS.caughtUp;
  }
  setTimeout(() => repeat(updateRecords, showRecordsNote, signal), TYPING_MS);
}

byId("key").oninput = () => (followKey(), readKey());
byId("count-busiest").onclick = async () => {
  const { stream, stop } = watched;
  if (stream === null) return;
  showBusiest(null, "Counting…");
  try {
    const busiest = await ask("busiest", { stream }, stop.signal);
    const missing = busiest.nodes_left_out.length > 0 ? `, without ${busiest.nodes_left_out.join(", ")}` : "";
    showBusiest(busiest, `Of ${busiest.records_per_s.toFixed(0)} records/s sent${missing}.`);
  } catch (error) {
    if (!stop.signal.aborted) showBusiest(null, error.message);
  }
};
byId("spans").onclick = readKey;
byId("stream").onchange = ({ target }) => (location.hash = target.value);
window.onhashchange = offerStreams;
repeat(updateCluster, (words) => {
  setTrouble("cluster", words);
  showHealth("Unknown", "bad");
});
