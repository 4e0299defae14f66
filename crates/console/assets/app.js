// Logs in, picks the view from the address, and keeps it up to date.

import { area } from "./area.js";
import { day } from "./day.js";
import { now } from "./now.js";
import { LoggedOut, Trouble, clock, el, explain, merge, section } from "./page.js";
import { schedule, schedules } from "./schedules.js";
import { statements } from "./statements.js";

// Each view, with the milliseconds between its updates.
const VIEWS = new Map([
  ["now", [now, 1000]],
  ["area", [area, 5000]],
  ["day", [day, 2000]],
  ["schedules", [schedules, 5000]],
  ["schedule", [schedule, 5000]],
  ["statements", [statements, 5000]],
]);
// How far past its update the data may be before it is called old.
const GRACE_MS = 4000;

const main = document.querySelector("main");
const trouble = document.querySelector("#trouble");
let visit = {};

function route() {
  if (location.hash.startsWith("#token=")) {
    sessionStorage.setItem("token", location.hash.slice("#token=".length));
    history.replaceState(null, "", "#now");
  }
  const [name, query] = location.hash.slice(1).split("?");
  const [view, interval] = VIEWS.get(name) ?? VIEWS.get("now");
  clearTimeout(visit.timer);
  const asked = new URLSearchParams(query);
  // Another version or page of the same area keeps the focus and the scrolling.
  const stays = view === area && visit.view === area && visit.query.get("id") === asked.get("id");
  // The warning stays up until there is newer data.
  const warning = isOld() && { updated: visit.updated, error: visit.error, wasOld: true };
  visit = { view, interval, query: asked, memory: stays ? visit.memory : {}, ...warning };
  if (!stays) {
    main.replaceChildren(el("p", {}, "Loading…"));
    main.focus();
  }
  update(visit);
}

async function update(own) {
  try {
    // A view that reads only once says when it did.
    const { nodes, error, readAt } = await own.view(own.query, own.memory);
    if (own !== visit) return;
    merge(main, nodes);
    Object.assign(own, { error, isDrawn: true });
    if (!error) Object.assign(own, { updated: readAt === undefined ? Date.now() : readAt, isStill: readAt !== undefined, wasOld: false });
  } catch (error) {
    if (own !== visit) return;
    if (error instanceof LoggedOut) return login();
    if (!(error instanceof Trouble)) reportError(error);
    own.error = explain(error);
    if (!own.isDrawn) main.replaceChildren();
  }
  showAge();
  own.timer = setTimeout(update, own.interval, own);
}

const isOld = () => visit.updated && (visit.error || visit.wasOld || (!visit.isStill && Date.now() - visit.updated > visit.interval + GRACE_MS));

function showAge() {
  const { updated, error } = visit;
  const [age, old] = [Date.now() - updated, isOld()];
  const warning = old && `This data is old: it was last updated ${Math.round(age / 1000)} s ago.`;
  trouble.hidden = !old && !error;
  trouble.textContent = [warning, error].filter(Boolean).join(" ");
  document.querySelector("#freshness").textContent = updated ? `Updated ${clock(updated)} UTC` : "";
}

function login() {
  const refused = sessionStorage.getItem("token") && el("p", { class: "bad" }, "That token was refused.");
  const input = el("input", { type: "password", required: "", autocomplete: "off" });
  const onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.setItem("token", encodeURIComponent(input.value.trim()));
    route();
  };
  const form = el("form", { onsubmit }, el("label", {}, "Login token", input, el("button", {}, "Log in")));
  const where = el("p", { class: "faint" }, "The token is in the file api-token, in the console's state folder. It also ends the address that the console prints.");
  visit = {};
  main.replaceChildren(section("Log in", form, where, refused));
  input.focus();
}

addEventListener("hashchange", route);
setInterval(showAge, 1000);
route();
