// Figures as people read them, and the elements that hold them.

const whole = new Intl.NumberFormat("en");
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = (n) => whole.format(Math.round(n));
export const short = (n) => compact.format(n);
export const rough = (n) => (n < 10_000 ? count(n) : compact.format(n));
export const plural = (n, thing) => `${count(n)} ${thing}${n === 1 ? "" : "s"}`;

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, n)) / 3));
  return `${Number((n / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export function duration(ms) {
  const units = [
    [86_400_000, "days"],
    [3_600_000, "h"],
    [60_000, "min"],
    [1000, "s"],
  ];
  const [size, unit] = units.find(([size]) => ms >= 2 * size) ?? [1, "ms"];
  return `${(ms / size).toFixed(ms < 9.95 * size ? 1 : 0)} ${unit}`;
}

export const byId = (id) => document.getElementById(id);

// Children that are strings become text, so no name from the cluster is ever taken for markup.
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

export const row = (properties, ...cells) =>
  element("tr", properties, ...cells.map((cell) => element("td", {}, cell)));
