// Draws a lineage on a canvas. Everything is in device pixels, so that edges stay sharp.

import { rough } from "./format.js";

// From idle to twice the load that a partition should carry.
export const RAMP = ["#27406a", "#245c88", "#24869e", "#38b2a6", "#a9d389", "#f0d472", "#f39550", "#e8505b"];
const SHADES = 64;
const [PAGE, QUIET, BRIGHT] = ["#101822", "#8798ab", "#ffffff"];
const FONT = "Inter, system-ui, sans-serif";
// The room for the axes, in CSS pixels.
export const MARGIN = { left: 44, right: 6, top: 2, bottom: 22 };

const [SECOND, MINUTE, HOUR, DAY] = [1000, 60_000, 3_600_000, 86_400_000];
const TIME_STEPS = [
  [50, 100, 200, 500],
  [1, 2, 5, 10, 15, 30].map((n) => n * SECOND),
  [1, 2, 5, 10, 15, 30].map((n) => n * MINUTE),
  [1, 2, 3, 6, 12].map((n) => n * HOUR),
  [1, 2, 7, 14, 28, 91, 364].map((n) => n * DAY),
].flat();

const COLOURS = Array.from({ length: SHADES }, (_, shade) => {
  const place = (shade / (SHADES - 1)) * (RAMP.length - 1);
  const low = Math.min(Math.floor(place), RAMP.length - 2);
  const channel = (colour, at) => parseInt(colour.slice(at, at + 2), 16);
  const mix = (at) =>
    channel(RAMP[low], at) + (place - low) * (channel(RAMP[low + 1], at) - channel(RAMP[low], at));
  return `rgb(${[1, 3, 5].map((at) => Math.round(mix(at)))})`;
});

export class Painter {
  constructor(canvas, view) {
    const scale = devicePixelRatio;
    const [width, height] = [canvas.clientWidth, canvas.clientHeight].map((size) => Math.round(size * scale));
    if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
    const { start, end, span, top } = view;
    Object.assign(this, { scale, start, end, span, hashTop: top, hashHeight: view.height, now: view.now });
    this.left = Math.round(MARGIN.left * scale);
    this.top = Math.round(MARGIN.top * scale);
    this.width = width - this.left - Math.round(MARGIN.right * scale);
    this.height = height - this.top - Math.round(MARGIN.bottom * scale);
    this.pen = canvas.getContext("2d");
    this.pen.clearRect(0, 0, width, height);
    this.pen.font = `${11 * scale}px ${FONT}`;
    this.pen.textBaseline = "middle";
  }

  x(time) {
    return this.left + Math.round(Math.min(Math.max((time - this.start) / this.span, 0), 1) * this.width);
  }

  y(place) {
    return (
      this.top + Math.round(Math.min(Math.max((place - this.hashTop) / this.hashHeight, 0), 1) * this.height)
    );
  }

  // Where a block is, if it is in sight. It has at least a pixel, and a gap around it once it can spare one.
  box({ opened_at, sealed_at, top, bottom }) {
    const isInSight = sealed_at > this.start && opened_at < this.end;
    if (!isInSight || bottom < this.hashTop || top > this.hashTop + this.hashHeight) return null;
    const [x, y] = [this.x(opened_at), this.y(top)];
    const [width, height] = [this.x(sealed_at) - x, this.y(bottom) - y];
    const trim = (size) =>
      Math.max(1, size - (size > 7 * this.scale ? Math.round(1.4 * this.scale) : size > 3));
    return [x, y, sealed_at < this.end ? trim(width) : Math.max(1, width), trim(height)];
  }

  // The hottest go last, so that where blocks share a pixel it is the trouble that shows.
  blocks(lineage) {
    const byShade = COLOURS.map(() => []);
    for (const block of lineage.blocks.values()) {
      const box = this.box(block);
      const shade = Math.round(Math.min(block.records_per_s / lineage.fullLoad, 1) * (SHADES - 1));
      if (box) byShade[shade].push([block, box]);
    }
    byShade.forEach((blocks, shade) => {
      this.pen.fillStyle = COLOURS[shade];
      for (const [, box] of blocks) this.#fill(box);
      this.pen.fillStyle = shade > SHADES * 0.33 ? "#06121cb8" : "#ffffffa8";
      for (const [block, box] of blocks) this.#label(block, box);
    });
    for (const id of lineage.open) {
      if (lineage.blocks.get(id).resharding) this.outline(lineage.blocks.get(id), "#ffffff90");
    }
  }

  #fill(box) {
    if (Math.min(box[2], box[3]) < 6 * this.scale) return this.pen.fillRect(...box);
    this.pen.beginPath();
    this.pen.roundRect(...box, 2.5 * this.scale);
    this.pen.fill();
  }

  #label(block, [x, y, width, height]) {
    const { pen, scale } = this;
    if (height < 13 * scale || width < 20 * scale) return;
    const [id, load] = [`${block.id}`, `${rough(block.records_per_s)}/s`];
    const room = width - 10 * scale - pen.measureText(id).width;
    const line = y + Math.min(height / 2 + scale / 2, 11 * scale);
    pen.textAlign = "left";
    if (room > 0) pen.fillText(id, x + 5 * scale, line);
    pen.textAlign = "right";
    if (block.sealed_at === Infinity && room > pen.measureText(load).width + 8 * scale) {
      pen.fillText(load, x + width - 5 * scale, line);
    }
  }

  outline(block, colour = BRIGHT) {
    const box = this.box(block);
    if (!box) return;
    Object.assign(this.pen, { strokeStyle: colour, lineWidth: 1.5 * this.scale });
    this.pen.beginPath();
    this.pen.roundRect(...box, 2.5 * this.scale);
    this.pen.stroke();
  }

  // Dims all but a key's partitions, and draws the key's own line through them.
  spotlight(chain, place) {
    const { pen, left, top, width, height, scale } = this;
    const boxes = chain.map((block) => this.box(block)).filter(Boolean);
    pen.beginPath();
    for (const box of [[left, top, width + 1, height + 1], ...boxes]) pen.rect(...box);
    pen.fillStyle = `${PAGE}c0`;
    pen.fill("evenodd");
    if (place < this.hashTop || place > this.hashTop + this.hashHeight) return;
    pen.fillStyle = BRIGHT;
    pen.fillRect(left, this.y(place), width, Math.round(scale));
  }

  axes() {
    this.pen.fillStyle = QUIET;
    this.#timeAxis();
    this.#hashAxis();
  }

  #timeAxis() {
    const { pen, scale, start, end } = this;
    const step = TIME_STEPS.find((step) => (step / this.span) * this.width > 90 * scale) ?? TIME_STEPS.at(-1);
    const zone = new Date(start).getTimezoneOffset() * MINUTE;
    const [foot, right] = [this.top + this.height, this.left + this.width];
    const isLive = end === this.now;
    pen.textAlign = "center";
    for (let time = Math.ceil((start - zone) / step) * step + zone; time < end; time += step) {
      pen.fillRect(this.x(time), foot + scale, 1, 4 * scale);
      if (right - this.x(time) > (isLive ? 62 : 30) * scale) {
        pen.fillText(clockText(new Date(time), step), this.x(time), foot + 14 * scale);
      }
    }
    pen.textAlign = "right";
    if (isLive) pen.fillText("now", right, foot + 14 * scale);
  }

  #hashAxis() {
    const { pen, scale, hashTop, hashHeight } = this;
    const bits = Math.max(1, Math.floor(Math.log2(this.height / scale / 50 / hashHeight)));
    const digits = Math.max(4, Math.ceil(bits / 4));
    pen.textAlign = "right";
    for (let n = Math.ceil(hashTop * 2 ** bits); n < (hashTop + hashHeight) * 2 ** bits; n++) {
      const text = ((n / 2 ** bits) * 16 ** digits).toString(16).padStart(digits, "0");
      const y = this.y(n / 2 ** bits);
      pen.fillRect(this.left - 5 * scale, y, 3 * scale, 1);
      pen.fillText(digits > 4 ? `…${text.slice(-3)}` : text, this.left - 8 * scale, Math.max(y, 6 * scale));
    }
  }
}

function clockText(date, step) {
  if ((step >= MINUTE && date.getHours() === 0 && date.getMinutes() === 0) || step >= DAY) {
    return date.toLocaleDateString("en-GB", { day: "numeric", month: "short" });
  }
  const clock = date.toTimeString().slice(0, step < MINUTE ? 8 : 5);
  return step < SECOND ? `${clock}.${`${date.getMilliseconds()}`.padStart(3, "0")}` : clock;
}
