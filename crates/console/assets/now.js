// The overview.

import { CONDITIONS, HELD, areaLink, cycleLink, el, figures, link, list, minute, number, read, second, section, table } from "./page.js";

export async function now(_, memory) {
  const data = await read("now");
  // While the registry is silent, the last picture stays up under the warning.
  const exchange = (memory.exchange = data.exchange ?? memory.exchange);
  const areas = exchange?.areas ?? [];
  const standing = data.exchange ? [] : (exchange?.alarms ?? []);
  const side = [alarms([...data.alarms, ...standing], exchange?.hidden_alarms ?? 0), stragglers(areas), health(data)];
  const nodes = [
    el("h1", {}, exchange ? `Cycle ${exchange.cycle.number}, from ${minute(exchange.cycle.start)} UTC` : "No data yet"),
    exchange ? headline(exchange, data.now) : el("p", {}),
    el("p", { class: "faint" }, exchange?.security ? `The schedule in force: ${exchange.security}` : ""),
    el("div", { class: "beside" }, operators(areas, data.identity), el("div", { class: "stack" }, side)),
  ];
  return { nodes, error: data.error };
}

function countdown({ cycle, gate }, time) {
  if (cycle.closed_at) return "closed";
  const left = Math.ceil((new Date(gate) - new Date(time)) / 1000);
  return left > 0 ? `${Math.floor(left / 60)}:${`${left % 60}`.padStart(2, "0")}` : "due";
}

function headline(exchange, time) {
  const count = ([condition, [symbol, name]]) => [
    `${symbol} ${name}`,
    `${exchange.areas.filter((area) => area.condition === condition).length}`,
  ];
  const total = (mw) => number(exchange.areas.reduce((sum, area) => sum + Math.abs(mw(area) ?? 0), 0), 1);
  const last = exchange.last_ended;
  const next = figures([
    ["Gate", countdown(exchange, time)],
    ...Object.entries(CONDITIONS).filter(([condition]) => condition !== "retired").map(count),
    ["MW not ready", total((area) => area.fallback_mw)],
  ]);
  const inForce = figures([
    ["In force", last?.schedule ? cycleLink(last.cycle.number) : last ? "skipped" : "none"],
    [HELD, `${exchange.areas.filter((area) => area.held).length}`],
    ["MW on fallback", total((area) => area.held?.mw)],
  ]);
  return el("div", { class: "beside" }, section("For the next gate", next), section("From the last gate", inForce));
}

function tile(area) {
  const { id, condition, reason, held } = area;
  const next = `${CONDITIONS[condition][1]}${reason ? `, as ${reason}` : ""}`;
  const title = held ? `${id}: On fallback, as ${held.reason}. For the next gate: ${next}` : `${id}: ${next}`;
  const attributes = { class: `tile ${condition}${held ? " held" : ""}`, href: link("area", { id }), title, "aria-label": title };
  return el("a", attributes, `${CONDITIONS[condition][0]} ${id}${held ? " ✕" : ""}`);
}

// An operator that has no standby at all is not reminded of each area.
function unguarded(areas) {
  const ids = areas.filter((area) => !area.has_standby).map((area) => area.id);
  if (ids.length === areas.length) return null;
  return el("small", {}, ids.length ? `No standby: ${ids.join(", ")}` : "Each has a standby");
}

function operators(areas, identity) {
  const groups = [...Map.groupBy(areas, (area) => area.operator)];
  groups.sort(([a], [b]) => a.localeCompare(b));
  const group = ([name, own]) =>
    el("div", { class: "operator" }, el("h3", {}, name), el("div", { class: "tiles" }, own.map(tile)), unguarded(own));
  return section(`${areas.length} areas, as ${identity} sees them`, el("div", { class: "operators" }, groups.map(group)));
}

function alarms(all, hidden) {
  const item = ({ at, area, text }) => [
    at ? `${second(at)} ` : "⚠ ",
    ...(area ? [areaLink(area), ": "] : []),
    text,
  ];
  const more = hidden ? el("p", { class: "bad" }, `${hidden} more of the last hour are not listed. Any area's timeline has them.`) : null;
  return section(all.length ? `Alarms: ${all.length + hidden}` : "Alarms", list(all.map(item), "None"), more);
}

function stragglers(areas) {
  const slow = areas.filter((area) => area.straggling_s).sort((a, b) => b.straggling_s - a.straggling_s);
  const item = (area) => [areaLink(area.id), `: no full summary for ${area.straggling_s} s`];
  return section("Stragglers", list(slow.map(item), "None"));
}

function health({ replicas, schedulers }) {
  const state = (text) => el("span", { class: ["leader", "follower"].includes(text) ? null : "bad" }, text);
  const rows = [
    ...replicas.map((replica) => [`Replica ${replica.address}`, state(replica.state)]),
    ...schedulers.map((name, index) => [name, index ? "standby" : "active"]),
  ];
  return section("Replicas and schedulers", table(["Process", "State"], rows));
}
