// The part of the lineage that is in sight: a stretch of time, and a stretch of the hash space.

const SHORTEST_SPAN_MS = 200;
// A young stream is shown this wide, and grows into it.
const FIRST_SPAN_MS = 20_000;
const LEAST_HEIGHT = 2 ** -40;

const clamp = (value, low, high) => Math.min(Math.max(value, low), high);

export class View {
  // The time at the right edge, or null while it follows the present.
  pinnedAt = null;
  wantedSpan = 600_000;
  top = 0;
  height = 1;
  // What can be seen at most.
  now = 0;
  age = 0;

  get end() {
    return this.pinnedAt ?? this.now;
  }

  get span() {
    return Math.min(this.wantedSpan, this.#longestSpan);
  }

  get start() {
    return this.end - this.span;
  }

  get #longestSpan() {
    return Math.max(this.age, FIRST_SPAN_MS);
  }

  follow(span) {
    Object.assign(this, { pinnedAt: null, wantedSpan: span, top: 0, height: 1 });
  }

  // Here and below, `x` and `y` are fractions of the view, from its top left.
  pan(x, y) {
    this.#show(this.end + x * this.span, this.span, this.top + y * this.height, this.height);
  }

  zoom(x, y, timeFactor, hashFactor) {
    const span = clamp(this.span * timeFactor, SHORTEST_SPAN_MS, this.#longestSpan);
    const height = clamp(this.height * hashFactor, LEAST_HEIGHT, 1);
    this.#show(this.end + (1 - x) * (span - this.span), span, this.top + y * (this.height - height), height);
  }

  // Puts a block in the middle, with its relatives around it.
  frame({ opened_at, sealed_at, top, bottom }) {
    const end = Math.min(sealed_at, this.now);
    const [life, height] = [Math.max(end - opened_at, SHORTEST_SPAN_MS), bottom - top];
    this.#show(end + 2 * life, Math.min(5 * life, this.#longestSpan), top - 2 * height, 5 * height);
  }

  #show(end, span, top, height) {
    if (span !== this.span) this.wantedSpan = span;
    this.pinnedAt = end < this.now ? Math.max(end, this.now - this.#longestSpan + span) : null;
    if (this.pinnedAt >= this.now) this.pinnedAt = null;
    this.height = clamp(height, LEAST_HEIGHT, 1);
    this.top = clamp(top, 0, 1 - this.height);
  }
}
