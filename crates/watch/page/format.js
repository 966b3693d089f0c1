// Numbers as people read them. What is not known is a dash.

const known = (format) => (value) => (value == null ? "–" : format(value));
const short = (value) => value.toFixed(value < 9.95 ? 1 : 0);

function scaled(value, base, units) {
  const power = Math.min(Math.max(Math.floor(Math.log(value) / Math.log(base)), 0), units.length - 1);
  return `${power ? short(value / base ** power) : Math.round(value)} ${units[power]}`;
}

export const bytes = known((value) => scaled(value, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]));
export const rate = known((value) => scaled(value, 1000, ["B/s", "kB/s", "MB/s", "GB/s", "TB/s"]));
export const percent = known((part) => `${Math.round(100 * part)}%`);
// A loss is never rounded to nothing.
export const share = known((part) => (part > 0 && part < 0.001 ? "<0.1%" : `${short(100 * part)}%`));
export const number = (value) => value.toLocaleString("en");
export const counted = (count, one, many = `${one}s`) => `${number(count)} ${count === 1 ? one : many}`;

export const duration = known((seconds) => {
  if (seconds > 0 && seconds < 1) return `${short(seconds * 1000)} ms`;
  if (seconds < 120) return `${seconds ? short(seconds) : 0} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return `${short(seconds / 3600)} h`;
});

const DAY = { day: "numeric", month: "short" };
const TIME = { hour: "2-digit", minute: "2-digit", second: "2-digit" };
const dated = (seconds, parts) => new Date(seconds * 1000).toLocaleString("en-GB", parts);
const isToday = (seconds) => new Date(seconds * 1000).toDateString() === new Date().toDateString();

export const time = (seconds) => dated(seconds, TIME);
export const clock = known((seconds) => dated(seconds, isToday(seconds) ? TIME : { ...DAY, ...TIME }));
export const moment = (seconds) => dated(seconds, { ...DAY, year: "numeric", ...TIME, timeZoneName: "short" });

export const words = (name) => name.replaceAll("_", " ");
export const clipped = (text, most) => (text.length > most ? `${text.slice(0, most - 1)}…` : text);
export const sum = (values) => values.reduce((total, value) => total + value, 0);
