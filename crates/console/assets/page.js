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
// A failure in words that the page may show.
export class Trouble extends Error {}
// One that asking again won't mend.
export class BadRequest extends Trouble {}

export async function read(path, as = "json", patience = 8000) {
  const silent = () => Promise.reject(new Trouble("The console is not answering."));
  const response = await fetch(`api/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(patience),
  }).catch(silent);
  if (response.status === 401) throw new LoggedOut();
  if (response.ok) return response[as]().catch(silent);
  const { error } = await response.json().catch(() => ({}));
  throw new (response.status === 400 ? BadRequest : Trouble)(error ?? (response.status < 500 ? "This address names nothing." : "The console is not answering."));
}

export const explain = (error) => (error instanceof Trouble ? error.message : "The page could not be drawn.");

// A failure is shown in the element `#export`.
export async function download(path, name, memory, patience) {
  try {
    const href = URL.createObjectURL(await read(path, "blob", patience));
    el("a", { href, download: name }).click();
    URL.revokeObjectURL(href);
    memory.exportFailure = "";
  } catch (error) {
    memory.exportFailure = ` The export failed. ${explain(error)}`;
  }
  document.querySelector("#export")?.replaceChildren(memory.exportFailure);
}

export const HELD = "✕ On fallback";

// How an area stands for the next gate.
export const CONDITIONS = {
  full: ["●", "Full"],
  coarse: ["◐", "Coarse"],
  computing: ["⟳", "Computing"],
  stale: ["○", "Stale"],
  fallback: ["⊘", "Will fall back"],
  retired: ["–", "Retired"],
};

export const link = (view, query) => `#${view}?${new URLSearchParams(query)}`;
export const areaLink = (id, choice = {}) => el("a", { href: link("area", { id, ...choice }) }, id);
export const cycleLink = (cycle) => el("a", { href: link("schedule", { cycle }) }, `${cycle}`);

export const number = (value, digits = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });
export const clock = (time) => new Date(time).toISOString().slice(11, 19);
export const second = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");
export const minute = (time) => new Date(time).toISOString().slice(0, 16).replace("T", " ");
export const periodAt = (start, period) => Date.parse(start) + period * 15 * 60_000;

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

// A row, an item or a link is known by where it leads, wherever new ones push it.
function identity(node) {
  const anchor = node.nodeName === "A" ? node : ["TR", "LI"].includes(node.nodeName) && node.querySelector("a");
  return `${node.nodeName} ${anchor ? anchor.getAttribute("href") : ""}`;
}

// Changes only what differs, so that focus, selection and scrolling survive an update.
export function merge(parent, nodes) {
  const focus = document.activeElement;
  const old = Map.groupBy(parent.childNodes, identity);
  const wanted = nodes.map((node) => {
    const same = old.get(identity(node))?.shift();
    if (same?.isEqualNode(node)) return same;
    if (!(same instanceof Element)) return node;
    for (const name of same.getAttributeNames()) if (!node.hasAttribute(name)) same.removeAttribute(name);
    for (const { name, value } of node.attributes) same.setAttribute(name, value);
    merge(same, [...node.childNodes]);
    return same;
  });
  const kept = new Set(wanted);
  for (const node of [...parent.childNodes]) if (!kept.has(node)) node.remove();
  wanted.forEach((node, index) => parent.childNodes[index] === node || parent.insertBefore(node, parent.childNodes[index] ?? null));
  if (focus !== document.activeElement && focus?.isConnected) focus.focus({ preventScroll: true });
}
