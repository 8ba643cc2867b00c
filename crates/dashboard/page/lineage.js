// One stream's partitions, kept up to date from two sources that may disagree for a moment: the open
// partitions as the controller lists them, and the sealed ones as some node's map has them.
//
// Each partition is a block, as the node sends it, with these added:
//   top, bottom    its hashes, as fractions of the hash space
//   sealed_at      Infinity while it is open
//   records_per_s  its present load, or its average once it is sealed

// A seal is dated when it is published, a little late, so a very short life would give a wild average.
const SHORTEST_LIFE_MS = 500;

export const fraction = (hash) => parseInt(hash, 16) / 2 ** 64;
const block = (sent) => ({
  sealed_at: Infinity,
  ...sent,
  top: fraction(sent.first),
  bottom: fraction(sent.last),
});

export class Lineage {
  blocks = new Map();
  open = new Set();
  // In the order of their seals, which is the order in which they are sent and in which they expire.
  sealed = new Map();
  lastSealed = null;
  // How many older ones are listed only in the object store.
  paged = 0;
  target = null;
  // Summed up after each change.
  since = Infinity;
  depth = 0;
  fullLoad = 1;

  constructor(stream) {
    this.stream = stream;
  }

  takeHistory({ sealed, oldest, paged }) {
    this.paged = paged;
    for (const sent of sealed) {
      const life = Math.max(SHORTEST_LIFE_MS, sent.sealed_at - sent.opened_at);
      const known = block({ ...sent, records_per_s: (1000 * sent.records) / life });
      this.sealed.set(sent.id, known);
      this.lastSealed = sent.id;
      // Until its children are listed too, sealing it would leave a hole.
      if (!this.open.has(sent.id)) this.blocks.set(sent.id, known);
    }
    if (oldest !== null && !this.sealed.has(oldest)) return;
    for (const id of this.sealed.keys()) {
      if (id === oldest) break;
      this.sealed.delete(id);
      if (!this.open.has(id)) this.blocks.delete(id);
    }
  }

  takeOpen({ open, target_records_per_s }) {
    const before = this.open;
    this.open = new Set(open.map((sent) => sent.id));
    this.target = target_records_per_s;
    for (const sent of open) this.blocks.set(sent.id, block(sent));
    for (const id of before) {
      if (!this.open.has(id)) this.#seal(id, open);
    }
  }

  // If the history has yet to hear of the seal, a child can date it. Without either, it has expired.
  #seal(id, open) {
    const child = () => open.find((it) => it.parents.includes(id));
    if (this.sealed.has(id)) this.blocks.set(id, this.sealed.get(id));
    else if (child()) this.blocks.get(id).sealed_at = child().opened_at;
    else this.blocks.delete(id);
  }

  sumUp() {
    const depths = new Map();
    [this.since, this.depth] = [Infinity, 0];
    for (const id of [...this.blocks.keys()].sort((a, b) => a - b)) {
      const { parents, opened_at } = this.blocks.get(id);
      depths.set(id, 1 + Math.max(0, ...parents.map((parent) => depths.get(parent) ?? 0)));
      this.depth = Math.max(this.depth, depths.get(id));
      this.since = Math.min(this.since, opened_at);
    }
    this.fullLoad = this.target ? 2 * this.target : this.#roundHighLoad();
  }

  // A round figure above nearly every load, so that the colours seldom shift and one spike does not dim them.
  #roundHighLoad() {
    const loads = Float64Array.from(this.blocks.values(), (it) => it.records_per_s).sort();
    const high = Math.max(10, loads[Math.floor(loads.length * 0.99)] ?? 0);
    const decade = 10 ** Math.floor(Math.log10(high));
    return decade * [1, 2, 5, 10].find((step) => step * decade >= high);
  }

  // The partitions that have taken `hash`, oldest first. Hashes of one length compare exactly as text.
  chain(hash) {
    return [...this.blocks.values()]
      .filter((it) => it.first <= hash && hash <= it.last)
      .sort((a, b) => a.id - b.id);
  }

  at(time, place) {
    for (const it of this.blocks.values()) {
      if (it.opened_at <= time && time < it.sealed_at && it.top <= place && place <= it.bottom) return it;
    }
  }

  // How a partition came to be, unless it is one of the first or its parent has expired.
  origin({ parents, first, last }) {
    if (parents.length === 2) return "merge";
    const parent = this.blocks.get(parents[0]);
    return parent && (parent.first === first && parent.last === last ? "roll" : "split");
  }
}
