// What areas delivered, and are owed.

import { BadRequest, LoggedOut, areaLink, download, el, explain, link, nothing, number, read, section, table } from "./page.js";

const PATIENCE_MS = 300_000;
const HEADINGS = ["Operator", "Area", "Periods", "Passed", "With no reading", "Payment for P", "Payment for Q"];

export async function statements(query, memory) {
  const field = (label, name, type, usual) => el("label", {}, label, el("input", { name, type, required: "", value: query.get(name) ?? usual }));
  const onsubmit = (event) => {
    event.preventDefault();
    const address = link("statements", new FormData(event.target));
    if (location.hash === address) dispatchEvent(new Event("hashchange"));
    else location.hash = address;
  };
  const fields = [field("From", "from", "date"), field("Until the start of", "until", "date"), field("Time zone", "zone", "text", "UTC")];
  const error = await refresh(query, memory).catch(trouble);
  const nodes = [el("h1", {}, "Statements"), el("form", { onsubmit }, fields, el("button", {}, "Show"))];
  return { nodes: memory.answer ? [...nodes, totals(memory)] : nodes, error, readAt: memory.answer?.readAt ?? null };
}

// A statement is read once, since it may be long. Returns what is wrong with the registry now, if anything.
async function refresh(query, memory) {
  const { error } = await read("now");
  if (query.has("from")) memory.answer ??= await read(`statement?${query}`, "json", PATIENCE_MS).then(dated, refusal);
  return error;
}

const dated = (answer) => ({ ...answer, readAt: Date.now() });

function refusal(error) {
  if (!(error instanceof BadRequest)) throw error;
  return { error: explain(error) };
}

function trouble(error) {
  if (error instanceof LoggedOut) throw error;
  return explain(error);
}

function totals(memory) {
  const { error, id, covered, remark, rows } = memory.answer;
  if (error) return el("p", { class: "bad", role: "alert" }, error);
  if (rows.length === 1) return nothing("No period in that span has accounts.");
  const row = ({ operator, area, counts, payments }) => [
    operator || "All",
    area ? areaLink(area) : "All",
    ...counts.map((count) => number(count)),
    ...payments.map((payment) => number(payment, 2)),
  ];
  const save = (file) => download(`statement/${id}/${file}`, `${file}.csv`, memory, PATIENCE_MS);
  const button = (file) => el("button", { onclick: () => save(file) }, `Export ${file}.csv`);
  return section(
    `From ${covered[0]} until ${covered[1]}`,
    remark ? el("p", { class: "bad" }, `${remark}.`) : null,
    el("p", {}, button("statement"), " ", button("totals"), el("span", { id: "export", class: "bad", role: "status" }, memory.exportFailure ?? "")),
    el("p", { class: "faint" }, "Late readings can change these figures. Show reads them again. The exports have the figures below."),
    table(HEADINGS, rows.map(row)),
  );
}
