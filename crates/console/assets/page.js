// What every view shares. Text only ever reaches the page as text nodes, never as HTML.

export function el(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child != null));
  return element;
}

export class LoggedOut extends Error {}

export async function request(path) {
  const response = await fetch(`api/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(8000),
  });
  if (response.status === 401) throw new LoggedOut();
  if (!response.ok) throw new Error(await response.text());
  return response;
}

export const read = async (path) => (await request(path)).json();

export const CONDITIONS = {
  full: ["●", "Full"],
  coarse: ["◐", "Coarse"],
  computing: ["⟳", "Computing"],
  stale: ["○", "Stale"],
  fallback: ["✕", "On fallback"],
};

export const link = (view, query) => `#${view}?${new URLSearchParams(query)}`;
export const areaLink = (id, version) =>
  el("a", { href: link("area", version ? { id, version } : { id }) }, id);
export const cycleLink = (cycle) => el("a", { href: link("schedule", { cycle }) }, `${cycle}`);

export const number = (value, digits = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });
export const clock = (time) => new Date(time).toISOString().slice(11, 19);
export const minute = (time) => new Date(time).toISOString().slice(0, 16).replace("T", " ");

export const section = (title, ...body) => el("section", {}, el("h2", {}, title), ...body);
export const nothing = (text) => el("p", { class: "faint" }, text);

export function figures(pairs) {
  const figure = ([name, value]) => el("div", { class: "figure" }, el("dt", {}, name), el("dd", {}, value));
  return el("dl", { class: "figures" }, pairs.map(figure));
}

export function list(items, empty) {
  if (!items.length) return nothing(empty);
  return el("ul", { class: "scroll" }, items.map((item) => el("li", {}, item)));
}

export function table(headings, rows, empty) {
  if (!rows.length) return nothing(empty);
  const row = (tag) => (cells) => el("tr", {}, cells.map((cell) => el(tag, {}, cell)));
  return el("table", {}, el("thead", {}, row("th")(headings)), el("tbody", {}, rows.map(row("td"))));
}

export function result(verification) {
  if (!verification) return "–";
  if (verification.verdict === "passed") return "passed";
  return el("span", { class: "bad" }, `${verification.verdict}: ${verification.detail}`);
}

// As an image, so that nothing in an SVG can run.
export const picture = (svg) => `data:image/svg+xml,${encodeURIComponent(svg)}`;
