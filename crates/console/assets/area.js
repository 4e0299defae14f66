// One area.

import { areaDay } from "./day.js";
import {
  CONDITIONS, HELD, cycleLink, el, explain, figures, link, list, merge, minute, nothing, number, picture, read, result, second,
  section, table,
} from "./page.js";

export async function area(query, memory) {
  const pin = () => `${query.get("version")} ${query.get("cycle")}`;
  const asked = pin();
  const data = await read(`area?${query}`);
  const { status, state, version } = data;
  const drawn = version && (await charts(query, data, memory));
  // With a summary to draw, it goes under the slider.
  const alone = !version && (await areaDay(status.area, data.cycle, { period: chosenPeriod(query) }));
  const metered = await meter(status, memory);
  // The slider has pinned what was shown meanwhile.
  if (asked !== pin()) return area(query, memory);
  const nodes = [
    el("h1", {}, `${status.area}, run by ${status.operator}`),
    figures([
      ["Now", state.held ? HELD : "–"],
      ["For the next gate", CONDITIONS[state.condition].join(" ")],
      ["Fallback (MW)", number(status.fallback[0], 2)],
      ["Price per MWh", number(status.terms.price_per_mwh)],
      ["Largest error (MVA)", version ? number(version.error_mva, 3) : "–"],
      ["Standby", state.has_standby ? "ready" : "none"],
      ["Results owed", `${status.results_owed}`],
    ]),
    el("div", { class: "bad" }, data.troubles.length ? list(data.troubles.map((text) => `⚠ ${text}`)) : null),
    el("p", {}, caption(query, data)),
    el("div", { id: "charts", class: "stack" }, drawn ?? nothing(data.versions.length ? `No summary of it was scheduled in cycle ${data.cycle}.` : "It has saved no summary.")),
    el("div", { class: "stack" }, alone || null),
    el("div", { id: "meter", class: "charts" }, metered),
    el("div", { class: "columns" }, versions(query, data.versions), results(data.reports)),
    timeline(query, data),
  ];
  return { nodes };
}

const chosenPeriod = (query) => Math.min(Math.max(Math.trunc(query.get("period")) || 0, 0), 9999);
const pair = ([p, q]) => `${number(p, 3)} MW, ${number(q, 3)} Mvar`;

// The present address, with some of its choices changed or dropped.
function address(query, changes) {
  const entries = Object.entries({ ...Object.fromEntries(query), ...changes });
  return link("area", entries.filter(([, value]) => value != null));
}

// A link to such an address. It keeps its changes, so that the slider can bring it up to date.
const choice = (query, changes, text) => el("a", { href: address(query, changes), "data-changes": JSON.stringify(changes) }, text);

// The registry searches the whole fleet's day for these, so they are read only when a period can have changed.
async function meter({ area: id, metered_at, last_report, results_owed }, memory) {
  const key = [Math.floor(new Date(metered_at) / 900_000), last_report?.cycle, results_owed].join();
  try {
    if (memory.meter?.key !== key) memory.meter = { key, drawn: await read(`area/meter?${new URLSearchParams({ id })}`) };
  } catch (error) {
    return nothing(`Its meter can't be drawn. ${explain(error)}`);
  }
  const image = (svg, axis) => el("section", {}, el("img", { src: picture(svg), alt: `Metered ${["MW", "Mvar"][axis]} against the setpoints and the plan` }));
  return memory.meter.drawn?.map(image);
}

function caption(query, { state, fallback, version, scheduled, was_used }) {
  const unscheduled = was_used ? "which that cycle's schedule used. Those setpoints are superseded, and not drawn" : "which no schedule has used";
  const named = scheduled ? "which its schedule named" : unscheduled;
  const pinned = query.has("version") || query.has("cycle");
  return [
    fallback && `The schedule of cycle ${fallback.cycle} holds it on fallback at ${pair(fallback.exchange)}, as ${fallback.reason}. `,
    !fallback && !pinned && state.held ? `It holds its exchange, as ${state.held.reason}. ` : null,
    state.reason && `A gate now would put it on fallback, as ${state.reason}. `,
    version && `The charts show version ${version.number} (${version.quality}) for cycle ${version.cycle}, ${named}. `,
    pinned ? choice(query, { version: null, cycle: null }, "Follow the schedule in force") : null,
  ];
}

async function charts(query, { version, scheduled, cycle, fallback }, memory) {
  const period = Math.min(chosenPeriod(query), version.periods - 1);
  const asked = { digest: version.digest, period, ...(scheduled && { scheduled: version.cycle }) };
  const chosen = query.get("period");
  const drawn = await read(`area/charts?${new URLSearchParams(asked)}`);
  const room = scheduled || fallback ? await areaDay(query.get("id"), cycle, { at: drawn.start }) : [];
  // The slider has moved meanwhile.
  if (chosen !== query.get("period")) return charts(query, { version, scheduled, cycle, fallback }, memory);
  // An update keeps the first slider, so its listener must find what is shown now.
  memory.shown = { query, version, scheduled, cycle, fallback };
  const slider = el("input", { type: "range", min: 0, max: version.periods - 1, value: period, oninput: (event) => slide(event, memory) });
  for (const old of document.querySelectorAll("#charts input")) old.value = period;
  const image = (id, alt) => el("section", {}, el("img", { id, src: picture(drawn[id]), alt }));
  const numbers = `${minute(drawn.start)} UTC. Plan: ${pair(drawn.plan)}. Setpoint: ${drawn.setpoint ? pair(drawn.setpoint) : "none"}.`;
  return [
    el("section", { id: "period" }, el("label", {}, "Period", slider), el("p", { id: "numbers", "aria-live": "polite" }, numbers)),
    el(
      "div",
      { class: "charts" },
      image("region", "The certified set, its outer bound, the plan and the setpoint"),
      image("day", "The range of MW in each period, with the plan and the schedule"),
      drawn.energy && image("energy", "The share of the stores' headroom that the schedule uses"),
      drawn.stored && image("stored", "The MWh that the stores could still give and take"),
    ),
    ...room,
  ];
}

async function slide({ target }, memory) {
  const { query, version, cycle } = memory.shown;
  const chosen = { version: version.number, cycle, period: target.value };
  for (const [name, value] of Object.entries(chosen)) query.set(name, value);
  history.replaceState(null, "", address(query, {}));
  for (const anchor of document.querySelectorAll("a[data-changes]")) anchor.href = address(query, JSON.parse(anchor.dataset.changes));
  // One request at a time, which then catches up with the slider.
  if (memory.sliding) return;
  memory.sliding = true;
  try {
    const nodes = await charts(query, memory.shown, memory);
    if (target.isConnected) merge(target.closest("#charts"), nodes);
  } catch (error) {
    document.querySelector("#numbers")?.replaceChildren(`The charts are of another period. ${explain(error)}`);
  }
  memory.sliding = false;
}

const scrolling = (...content) => el("div", { class: "scroll" }, table(...content));

function versions(query, all) {
  const row = (it) => [
    choice(query, { version: it.number, cycle: it.cycle }, `${it.number}`),
    `${it.cycle}`,
    it.quality,
    number(it.error_mva, 3),
  ];
  return section("Versions", scrolling(["Version", "Cycle", "Quality", "Error (MVA)"], all.toReversed().map(row), "None"));
}

function results(all) {
  const row = (it) => [cycleLink(it.cycle), result(it.verification)];
  return section("Verification results", scrolling(["Cycle", "Result"], all.toReversed().map(row), "None"));
}

function timeline(query, { timeline, has_older }) {
  const row = (it) => [second(it.at), it.kind === "published" ? el("span", {}, `${it.detail} `, cycleLink(it.cycle)) : it.detail];
  const page = (name, before = null, until = null) => choice(query, { before, until }, name);
  const older = has_older ? page("Older", timeline[0].revision, timeline[0].cycle) : null;
  return section(
    "Timeline",
    el("div", { id: "timeline" }, table(["Time (UTC)", "Event"], timeline.toReversed().map(row), "Empty")),
    el("p", { class: "pages" }, query.has("before") ? page("Newest") : null, older),
  );
}
