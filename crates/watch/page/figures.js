// What the job's own views draw from its saved output: maps, curves, images and tables.

import { byId, html, show, svg, table, tip } from "./dom.js";

// Viridis, which is even in lightness and holds no red.
const SCALE = [
  [68, 1, 84],
  [59, 82, 139],
  [33, 145, 140],
  [94, 201, 98],
  [253, 231, 37],
];

let shown = null;
// The point that was last tapped, which every map that has it then names.
let tapped = null;

// A finger is wider than a point, so the nearest is taken, and a red one before any other under the finger.
export function namePoint({ target, clientX, clientY }) {
  const distance = (dot) => {
    const { x, y, width } = dot.getBoundingClientRect();
    return Math.hypot(x + width / 2 - clientX, y + width / 2 - clientY) - (dot.matches(".bad") ? width / 2 : 0);
  };
  const dots = [...(target.closest("svg")?.querySelectorAll("circle") ?? [])];
  if (!dots.length) return;
  const distances = dots.map(distance);
  tapped = dots[distances.indexOf(Math.min(...distances))].dataset.name;
  showFigures(shown);
}

export function showFigures(sight) {
  shown = sight;
  byId("science").hidden = !sight;
  if (!sight) return;
  const { figures, choices, troubles } = sight;
  byId("choice").hidden = choices.length < 2;
  show(
    "choice",
    choices.map((choice) => html("option", {}, choice)),
  );
  const isEmpty = !figures.length && !troubles.length;
  show("figures", figures.map(figure), isEmpty && html("p", { class: "muted" }, "Nothing is saved yet."));
  show(
    "figure-troubles",
    troubles.map((trouble) => html("p", {}, trouble)),
  );
  const images = figures.filter(({ chart }) => chart === "image");
  byId("figures")
    .querySelectorAll("canvas")
    .forEach((canvas, index) => paint(canvas, images[index]));
}

const figure = (drawn) =>
  html(
    "figure",
    { class: drawn.chart, "aria-label": drawn.title },
    html("h3", {}, drawn.title),
    CHARTS[drawn.chart](drawn),
    html("figcaption", { class: "muted" }, drawn.note),
  );

const CHARTS = {
  map: (drawn) => [
    dots(drawn),
    ends("scale", drawn.value),
    drawn.points
      .filter(({ name }) => name === tapped)
      .map((point) => html("b", { class: "tapped" }, described(point, drawn.value))),
  ],
  curve: (drawn) => [plot(line(drawn), drawn.value), ends("", drawn.x)],
  image: ({ x, y, columns }) => [
    plot(html("canvas", { width: columns.length || 1, height: columns[0]?.length || 1 }), y),
    ends("", x),
  ],
  table: ({ headings, rows }) => html("div", { class: "plot" }, table(headings, rows)),
};

const label = (value, { unit }) => `${Number(value.toFixed(2))} ${unit}`;
const described = ({ name, value }, axis) => (value == null ? name : `${name}: ${label(value, axis)}`);
const part = (value, { from, to }) => Math.min(Math.max((value - from) / (to - from) || 0, 0), 1);

const ends = (sort, axis) =>
  html(
    "div",
    { class: `ends ${sort}` },
    [axis.from, axis.to].map((end) => html("span", {}, label(end, axis))),
  );

const plot = (picture, upwards) => html("div", { class: "plot" }, picture, ends("upright", upwards));

function colour(value, axis) {
  const place = part(value, axis) * (SCALE.length - 1);
  const [low, high] = [SCALE[Math.floor(place)], SCALE[Math.ceil(place)]];
  return low.map((level, index) => Math.round(level + (high[index] - level) * (place % 1)));
}

function dots({ value: axis, points }) {
  const [[left, right], [bottom, top]] = ["x", "y"].map((key) =>
    [Math.min, Math.max].map((most) => most(...points.map((point) => point[key]))),
  );
  const scale = 90 / (Math.max(right - left, top - bottom) || 1);
  const r = Math.min(4, 32 / Math.sqrt(points.length));
  const dot = ({ name, x, y, value, is_bad }) =>
    svg(
      "circle",
      {
        class: is_bad ? "bad" : null,
        "data-name": name,
        "aria-current": name === tapped,
        cx: scale * (x - (left + right) / 2),
        cy: scale * ((bottom + top) / 2 - y),
        r: is_bad ? Math.max(r, 2.5) : r,
        fill: value == null ? "transparent" : `rgb(${colour(value, axis)})`,
      },
      tip(described({ name, value }, axis)),
    );
  const badLast = points.toSorted((one, other) => one.is_bad - other.is_bad);
  return svg("svg", { class: "plot", viewBox: "-50 -50 100 100" }, badLast.map(dot));
}

function line({ value: axis, values }) {
  const step = (value, index) =>
    value == null ? "" : `${values[index - 1] == null ? "M" : "L"}${index} ${100 - 100 * part(value, axis)}`;
  const frame = { viewBox: `0 0 ${Math.max(values.length - 1, 1)} 100`, preserveAspectRatio: "none" };
  return svg("svg", frame, svg("path", { d: values.map(step).join("") }));
}

function paint(canvas, { value: axis, columns }) {
  const { width, height } = canvas;
  const image = new ImageData(width, height);
  columns.forEach((column, x) =>
    column.slice(0, height).forEach((value, y) => {
      if (value != null) image.data.set([...colour(value, axis), 255], 4 * ((height - 1 - y) * width + x));
    }),
  );
  canvas.getContext("2d").putImageData(image, 0, 0);
}
