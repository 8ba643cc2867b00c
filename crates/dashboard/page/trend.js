// The last two minutes of some figures, as lines with their axes.

import { byId, element } from "./format.js";

const TREND_MS = 120_000;
// A page that has just been opened shows this much time, and grows from it.
const FIRST_MS = 10_000;

export class Trend {
  #samples = [];

  // `format` writes a value on the axis, and `styles` has a class for each line.
  constructor(id, format, ...styles) {
    Object.assign(this, { id, format, styles });
  }

  clear() {
    this.#samples = [];
    byId(this.id).replaceChildren();
  }

  add(time, ...values) {
    this.#samples = [
      ...this.#samples.filter((it) => it.time > time - TREND_MS && it.time < time),
      { time, values },
    ];
    const span = Math.max(FIRST_MS, time - this.#samples[0].time);
    const top = roundUp(Math.max(2, ...this.#samples.flatMap((it) => it.values)));
    const x = (sample) => 1 - (time - sample.time) / span;

    const plot = shape("svg", { viewBox: "0 0 1 1", preserveAspectRatio: "none" });
    plot.append(shape("path", { class: "grid", d: "M 0,0 H 1 M 0,0.5 H 1 M 0,1 H 1" }));
    this.styles.forEach((style, line) => {
      const points = this.#samples.map((it) => [x(it), 1 - it.values[line] / top]).join(" ");
      plot.append(
        shape("path", { class: `area ${style}`, d: `M ${x(this.#samples[0])},1 ${points} V 1` }),
        shape("path", { class: `line ${style}`, d: `M ${points}` }),
      );
    });
    const ago = (ms) => `${Math.round(ms / 1000)} s ago`;
    byId(this.id).replaceChildren(
      axis("values", [this.format(top), this.format(top / 2), "0"]),
      plot,
      axis("times", [ago(span), ago(span / 2), "now"]),
    );
  }
}

// To a number whose half is round too.
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 8, 10].find((n) => n * unit >= value) * unit;
}

const axis = (className, labels) =>
  element("div", { className }, ...labels.map((label) => element("span", {}, label)));

function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  return made;
}
