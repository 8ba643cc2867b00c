// The figures beside the lineage.

import { byId, bytes, count, duration, element, plural, rough, row, short } from "./format.js";
import { Trend } from "./trend.js";

const throughput = new Trend("throughput", short, "good");
const commitWaits = new Trend("waits", (ms) => duration(ms).replace(".0", ""), "warn", "good");

const wait = (ms) => (ms === undefined ? "–" : duration(ms));

export function forgetStream() {
  throughput.clear();
  byId("records").textContent = "–";
  for (const id of ["bytes", "groups", "groups-note"]) byId(id).replaceChildren();
}

export function showThroughput({ open, taken_at }) {
  const total = (figure) => open.reduce((sum, partition) => sum + partition[figure], 0);
  byId("records").textContent = rough(total("records_per_s"));
  byId("bytes").textContent = `${bytes(total("bytes_per_s"))}/s`;
  throughput.add(taken_at, total("records_per_s"));
}

function groupRow({ name, protocol, members, lag, lag_seconds, oldest_uncommitted: oldest }) {
  const place = oldest && `key ${oldest.key}, partition ${oldest.partition}, offset ${oldest.offset}`;
  return row(
    { title: place ? `${name}: its oldest uncommitted record has ${place}` : name },
    protocol === "kafka" ? `${name} (Kafka)` : name,
    count(members),
    lag === null ? "?" : rough(lag),
    lag_seconds === null ? "?" : oldest ? duration(1000 * lag_seconds) : "–",
  );
}

export function showGroups({ groups, not_shown }) {
  byId("groups").replaceChildren(...groups.map(groupRow));
  const more = not_shown ? `and ${count(not_shown)} more` : "";
  byId("groups-note").textContent = groups.length ? more : "No group reads this stream.";
}

export function showNoGroups(why) {
  byId("groups").replaceChildren();
  byId("groups-note").textContent = why;
}

export function showHealth(words, style) {
  Object.assign(byId("health"), { textContent: words, className: `pill ${style}` });
}

export function showCluster({ nodes, problems, warnings, waits, bytes: counts, taken_at }) {
  const down = nodes.filter((node) => !node.up).length;
  if (!problems.length) showHealth("Healthy", "good");
  else if (down === nodes.length) showHealth("No controller", "bad");
  else showHealth(down ? `${plural(down, "node")} down` : "Degraded", down ? "bad" : "warn");

  byId("p50").textContent = wait(waits?.p50);
  byId("p99").textContent = wait(waits?.p99);
  commitWaits.add(taken_at, waits?.p99 ?? 0, waits?.p50 ?? 0);

  showBytes(new Map(counts), taken_at);

  // Among a thousand nodes, those that need a look come first.
  const urgency = (node) => (!node.up ? 2 : node.repairing || node.draining ? 1 : 0);
  byId("nodes").replaceChildren(...nodes.toSorted((a, b) => urgency(b) - urgency(a)).map(nodeRow));

  const repairing = nodes.reduce((sum, node) => sum + node.repairing, 0);
  const busy = repairing ? `${plural(repairing, "replica")} catching up or being copied.` : "";
  byId("repair").textContent = problems.length ? busy : "All data has its full count of replicas.";
  byId("problems").replaceChildren(...[...problems, ...warnings].map((line) => element("li", {}, line)));
}

// Nodes report their counts only every second or so, so rates are taken over several.
const RATE_OVER_MS = 10_000;
const surveys = [];

function showBytes(counts, taken_at) {
  surveys.push({ taken_at, counts });
  while (surveys.length > 2 && taken_at - surveys[1].taken_at >= RATE_OVER_MS) surveys.shift();
  // A node that has restarted counts from zero again.
  const growth = (kind) =>
    [...counts].reduce(
      (sum, [address, now]) => sum + Math.max(0, now[kind] - (surveys[0].counts.get(address) ?? now)[kind]),
      0,
    );
  const seconds = (taken_at - surveys[0].taken_at) / 1000;
  byId("crossing").textContent = seconds ? `${bytes(growth("across_zones") / seconds)}/s` : "–";
  byId("ratio").textContent = growth("packed") ? `${(growth("saved") / growth("packed")).toFixed(1)}×` : "–";
}

function nodeRow({ address, zone, up, draining, controller, leads, open, sealed, repairing, waits }) {
  const state = !up ? "down" : draining ? "draining" : repairing ? "repairing" : null;
  const className = `${!up ? "bad" : state ? "warn" : "good"} ${controller ? "controller" : ""}`;
  const title = [address, `zone ${zone}`, controller && "leads the metadata group", state]
    .filter(Boolean)
    .join(", ");
  return row(
    { className, title },
    address,
    count(leads),
    count(open),
    count(sealed),
    state ?? wait(waits?.p99),
  );
}

export function showBusiest(busiest, note) {
  const rows = [...(busiest?.keys ?? []), ...(busiest?.clients ?? [])].map(({ key, client, records_per_s }) =>
    row({ title: key ?? client }, key ?? client, client ? "client" : "key", records_per_s.toFixed(0)),
  );
  byId("busiest").replaceChildren(...rows);
  byId("busiest-note").textContent = note;
}
