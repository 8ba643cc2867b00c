// The lineage chart: what the pointer and keys do to it, when it is redrawn, and the words around it.

import { byId, count, duration, element, rough } from "./format.js";
import { Lineage, fraction } from "./lineage.js";
import { MARGIN, Painter, RAMP } from "./paint.js";
import { View } from "./view.js";

const KEYS = {
  ArrowLeft: (view) => view.pan(-0.1, 0),
  ArrowRight: (view) => view.pan(0.1, 0),
  ArrowUp: (view) => view.pan(0, -0.1),
  ArrowDown: (view) => view.pan(0, 0.1),
  "+": (view) => view.zoom(1, 0.5, 0.5, 0.5),
  "-": (view) => view.zoom(1, 0.5, 2, 2),
};
// The passing of time alone may keep the browser drawing for one part in this many.
const REST_FACTOR = 8;

export class Chart {
  #canvas = byId("chart");
  #view = new View();
  #lineage = new Lineage(null);
  // The node's clock, less the browser's.
  #clockOffset = 0;
  #pointer = null;
  #hash = null;
  #chain = [];
  #isStale = true;
  #redrawAt = 0;

  constructor() {
    byId("legend").querySelector("i").style.background = `linear-gradient(to right, ${RAMP})`;
    for (const button of byId("spans").children) {
      button.onclick = () => this.#move((view) => view.follow(button.dataset.minutes * 60_000));
    }
    this.#listen(this.#canvas);
    new ResizeObserver(() => (this.#isStale = true)).observe(this.#canvas);
    requestAnimationFrame(() => this.#onFrame());
  }

  // The time at its left edge, or null if that is before the stream began.
  get since() {
    return this.#view.start > this.#lineage.since ? Math.floor(this.#view.start) : null;
  }

  setClock(now) {
    // Each reading is late by its own journey, and to follow those would make the picture shake.
    if (Math.abs(now - Date.now() - this.#clockOffset) > 2000) this.#clockOffset = now - Date.now();
  }

  show(lineage) {
    this.#lineage = lineage;
    lineage.sumUp();
    const figure = (n, words) => [element("b", {}, count(n)), words];
    const { open, blocks, depth, paged, fullLoad } = lineage;
    byId("totals").replaceChildren(
      ...figure(open.size, " open · "),
      ...figure(blocks.size - open.size, " sealed · "),
      ...figure(depth, " deep"),
      ...(paged > 0 ? [" · ", ...figure(paged, " older ones not shown")] : []),
    );
    byId("legend-top").textContent = `${rough(fullLoad)} records/s`;
    this.follow(this.#hash);
  }

  // Picks out the partitions of one hash, or of none.
  follow(hash) {
    // These come first, since they change the room that the chain is scrolled to the end of.
    byId("hashed").textContent = hash ?? "";
    byId("hint").hidden = hash !== null;
    const chain = hash ? this.#lineage.chain(hash) : [];
    const ids = (blocks) => `${blocks.map((block) => block.id)}`;
    if (ids(chain) !== ids(this.#chain)) {
      byId("chain").replaceChildren(...chain.map((block) => this.#link(block)));
      byId("chain").scrollLeft = byId("chain").scrollWidth;
    }
    [this.#hash, this.#chain, this.#isStale] = [hash, chain, true];
  }

  #link(block) {
    const onclick = () => this.#move((view) => view.frame(this.#lineage.blocks.get(block.id)));
    const origin = this.#lineage.origin(block);
    const label = element("button", { onclick, value: block.id }, `${block.id}`);
    if (origin) label.prepend(element("small", {}, origin));
    return element("li", {}, label);
  }

  #move(change) {
    change(this.#view);
    this.#isStale = true;
  }

  // Where an event is, as fractions of the plot. Over an axis it is outside 0..1.
  #place({ offsetX, offsetY }) {
    const { clientWidth, clientHeight } = this.#canvas;
    const x = (offsetX - MARGIN.left) / (clientWidth - MARGIN.left - MARGIN.right);
    const y = (offsetY - MARGIN.top) / (clientHeight - MARGIN.top - MARGIN.bottom);
    return { x, y, offsetX, offsetY };
  }

  #listen(canvas) {
    canvas.onpointerdown = (event) => {
      canvas.setPointerCapture(event.pointerId);
      this.#pointer = this.#place(event);
    };
    canvas.onpointermove = (event) => {
      const [from, to] = [this.#pointer, this.#place(event)];
      this.#pointer = to;
      this.#move((view) => event.buttons === 1 && from && view.pan(from.x - to.x, from.y - to.y));
    };
    canvas.onpointerleave = () => this.#move(() => (this.#pointer = null));
    canvas.onwheel = (event) => {
      event.preventDefault();
      const { x, y } = this.#place(event);
      const factor = 2 ** (event.deltaY / (event.deltaMode ? 6 : 240));
      this.#move((view) => view.zoom(x, y, x < 0 ? 1 : factor, y > 1 ? 1 : factor));
    };
    canvas.onkeydown = (event) => {
      if (!(event.key in KEYS) || event.ctrlKey || event.metaKey || event.altKey) return;
      event.preventDefault();
      this.#move(KEYS[event.key]);
    };
  }

  #onFrame() {
    requestAnimationFrame(() => this.#onFrame());
    const [view, began] = [this.#view, performance.now()];
    view.now = Date.now() + this.#clockOffset;
    view.age = view.now - this.#lineage.since;
    if (!this.#isStale && began < this.#redrawAt) return;
    this.#draw();
    const timeOfAPixel = view.pinnedAt === null ? view.span / this.#canvas.width : Infinity;
    this.#redrawAt = began + Math.max(timeOfAPixel, REST_FACTOR * (performance.now() - began));
    this.#isStale = false;
  }

  #draw() {
    const [view, pointer] = [this.#view, this.#pointer];
    const painter = new Painter(this.#canvas, view);
    painter.blocks(this.#lineage);
    if (this.#hash) painter.spotlight(this.#chain, fraction(this.#hash));
    if (this.#lineage.blocks.size) painter.axes();

    const isInside = pointer && pointer.x >= 0 && pointer.x <= 1 && pointer.y >= 0 && pointer.y <= 1;
    const block =
      isInside && this.#lineage.at(view.start + pointer.x * view.span, view.top + pointer.y * view.height);
    byId("tooltip").hidden = !block;
    if (block) {
      painter.outline(block);
      this.#describe(block, pointer);
    }
    for (const button of byId("spans").children) {
      button.ariaPressed = view.pinnedAt === null && view.wantedSpan === button.dataset.minutes * 60_000;
    }
  }

  #describe(block, { x, y, offsetX, offsetY }) {
    const { id, first, last, parents, children, records, records_per_s, opened_at, sealed_at } = block;
    const isOpen = sealed_at === Infinity;
    const life = duration(Math.max(0, Math.min(sealed_at, this.#view.now) - opened_at));
    const lines = [
      element("b", {}, `Partition ${id}, ${isOpen ? (block.resharding ? "resharding" : "open") : "sealed"}`),
      element("code", {}, `${first}..${last}`),
      `${count(records)} records in ${life}, ${rough(records_per_s)}/s ${isOpen ? "now" : "on average"}`,
      parents.length > 0 && `from a ${this.#lineage.origin(block) ?? "reshard"} of ${parents.join(" and ")}`,
      children && `went on to ${children.join(" and ")}`,
      isOpen && (block.leader ? `led by ${block.leader}` : "no leader has reported"),
    ];
    byId("tooltip").replaceChildren(...lines.filter(Boolean).map((line) => element("div", {}, line)));
    const shift = (place) => (place > 0.6 ? "calc(-100% - 14px)" : "14px");
    Object.assign(byId("tooltip").style, {
      left: `${offsetX}px`,
      top: `${offsetY}px`,
      transform: `translate(${shift(x)}, ${shift(y)})`,
    });
  }
}
