// Draws earnings, liquidity, closes and failures. The API gives its 64-bit numbers as strings.

import { Refusal, ask, isPrivate } from "./credential.js";
import { fill, html, number, time } from "./elements.js";

const REFRESH_MS = 5000;
/** A standby waits up to 10 s for there to be an active. */
const ANSWER_WITHIN_MS = 20_000;
const SAT_PER_BTC = 1e8;

/** @type {Record<string, [name: string, tone: string]>} */
const KINDS = {
  cooperative_close: ["By agreement", "good"],
  local_force_close: ["Forced by us", "calm"],
  remote_force_close: ["Forced by the peer", "calm"],
  breach_close: ["The peer cheated", "bad"],
  unknown_close: ["Unknown to the store", "bad"],
};

/** The latest request. It has no `nextAt` until it has ended.
 * @type {{ nextAt?: number }} */
let request = { nextAt: 0 };

/** @type {(value: string | number) => string} */
const count = (value) => number(Number(value));
/** @type {(value: string | number) => string} */
const sat = (value) => `${count(value)} sat`;
/** @type {(...values: string[]) => number} */
const total = (...values) => values.reduce((sum, value) => sum + Number(value), 0);
/** @type {(value: string | number) => string} */
const money = (value) => (Number(value) < SAT_PER_BTC ? sat(value) : `${(Number(value) / SAT_PER_BTC).toFixed(3)} BTC`);
/** @type {(ms: number) => string} */
const span = (ms) => (ms < 90_000 ? `${Math.max(0, Math.round(ms / 1000))} s` : `${Math.round(ms / 60_000)} min`);
/** @type {(id: bigint) => string} */
const shortId = (id) => [id >> 40n, (id >> 16n) & 0xffffffn, id & 0xffffn].join("x");
/** @type {(text: string) => any[]} */
const withCode = (text) => text.split("`").map((part, i) => (i % 2 ? html("code", {}, part) : part));

/** @param {string} title @param {string[][]} facts @param {string} note */
function card(title, facts, note) {
  const list = facts.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]);
  return html("article", {}, html("h2", {}, title), html("dl", {}, ...list), html("small", {}, note));
}

/** @param {string[]} headings @param {any[][][]} rows The children of each cell. */
function table(headings, rows) {
  const row = (/** @type {any[][]} */ cells) =>
    html("tr", {}, ...cells.map((cell, i) => html("td", { "data-heading": headings[i] }, ...cell)));
  const head = html("thead", {}, html("tr", {}, ...headings.map((text) => html("th", {}, text))));
  return html("table", {}, head, html("tbody", {}, ...rows.map(row)));
}

/** @type {(title: string, ...children: any[]) => Element} */
const figure = (title, ...children) => html("figure", {}, html("figcaption", {}, title), ...children);

/** @param {any} wallet */
function walletNote({ unconfirmed_sat, leased_sat, reserve_sat }) {
  const parts = [[unconfirmed_sat, "has yet to confirm"], [leased_sat, "is held for a PSBT"]];
  const waiting = parts.filter(([sat]) => Number(sat)).map(([sat, why]) => `${money(sat)} in the wallet ${why}. `);
  return `${waiting.join("")}The wallet should hold ${money(reserve_sat)} for the fees of closes.`;
}

/** @param {any} overview */
function cards({ at_unix_ms: at, earned, earned_error, liquidity, wallet, wallet_error }) {
  const periods = [["Last 24 hours", "day_sat"], ["Last 7 days", "week_sat"], ["Last 30 days", "month_sat"]];
  return html("section", {},
    card("Earnings", periods.map(([name, key]) => [name, earned ? sat(earned[key]) : "unknown"]),
      `${earned ? "Fees for forwarding, before any costs" : `Unknown: ${earned_error}`}. ` +
      `All these figures are of ${time(Number(at))}.`),
    card("Liquidity", [
      ["Ours, to send", money(liquidity.local_sat)],
      ["Peers', to receive", money(liquidity.remote_sat)],
      ["Under way, in plus out", money(liquidity.in_flight_sat)],
      ["Ours, in openings", money(liquidity.opening_sat)],
      ["Ours, in closes", money(liquidity.closing_sat)],
      ["In the on-chain wallet", wallet ? money(total(wallet.confirmed_sat, wallet.unconfirmed_sat, wallet.leased_sat)) : "unknown"],
    ], wallet ? walletNote(wallet) : wallet_error),
    card("Channels", [
      ["Can send and receive", count(liquidity.balanced_channels)],
      ["Little to send: under 10% ours", count(liquidity.drained_channels)],
      ["Little to receive: over 90% ours", count(liquidity.full_channels)],
      ["Of these, being spliced", count(liquidity.splicing_channels)],
      ["Offline, closing or in doubt", count(total(liquidity.unusable_channels, liquidity.closing_channels))],
    ], `${money(total(liquidity.unusable_sat, liquidity.closing_sat))} of ours is in channels that cannot forward now.`));
}

/** @param {any} overview */
function closes({ closes: shown = [], pending_closes: all }) {
  const rows = shown.map(({ channel, alias, stage, kind, reason, returns, limbo_sat }) => {
    const [name, tone] = KINDS[kind] ?? ["Closed", "calm"];
    const note = { closing: ", unconfirmed", "in-doubt": ", held back" }[stage] ?? "";
    return [
      [html("span", {}, channel), html("small", {}, html("bdi", {}, alias))],
      [html("span", { class: stage === "in-doubt" ? "bad" : tone }, name + note), html("small", {}, html("bdi", {}, reason))],
      [money(limbo_sat)],
      [returns],
    ];
  });
  const rest = Number(all) - rows.length;
  const more = html("small", {}, ...withCode(rest > 0 ? `And ${count(rest)} more: see \`picket channels --pending\`.` : ""));
  const list = table(["Channel", "How and why", "Still due to us", "Money back"], rows);
  list.id = "closes";
  return rows.length ? figure("Closes", list, more) : "";
}

/** @param {any} overview */
function reasons({ at_unix_ms: at, failures_since_unix_ms: since, failures }) {
  const [title, period] = ["Why payments fail", `In the last ${span(at - since)}`];
  if (!failures.length) return figure(title, html("p", {}, `${period}, no payment is known to have failed.`));
  const [refused, later] = [true, false].map((ours) =>
    count(failures.reduce((sum, row) => sum + (row.ours === ours ? Number(row.count) : 0), 0)));
  const rows = failures.map((row) => [
    [html("span", { class: row.ours ? "bad" : "calm" }, row.explanation), html("small", {}, "What to do: ", ...withCode(row.advice))],
    [count(row.count)],
    [sat(row.fee_msat / 1000)],
    [`${span(at - row.last_unix_ms)} ago`],
  ]);
  return figure(title,
    html("p", {}, `${period}, this node refused ${refused}, and ${later} failed later. A failed payment costs us only its fee.`),
    table(["What happened", "Payments", "Fees missed", "Latest"], rows));
}

/** @param {any} overview */
function costliest({ costliest: sums, failures }) {
  const rows = sums.map((row) => {
    const why = failures.find(({ reason, limit }) => reason === row.reason && limit === row.limit);
    return [
      [`${shortId(BigInt(row.to))} `, html("bdi", {}, row.to_alias), html("small", {}, why?.explanation ?? row.reason)],
      [count(row.count)],
      [sat(row.fee_msat / 1000)],
    ];
  });
  const headings = ["Outgoing channel, and its peer's own name", "Payments", "Fees missed"];
  return rows.length ? figure("Where refusals cost the most", table(headings, rows)) : "";
}

export function forgetOverview() {
  request = { nextAt: 0 };
  fill("overview");
  fill("overview-note");
}

/** Asks again if that is due. A tab that nobody looks at costs the active nothing. */
export async function refreshOverview() {
  if (!isPrivate || document.hidden || performance.now() < (request.nextAt ?? Infinity)) return;
  const own = (request = {});
  try {
    const { answer } = await ask("picket/overview", ANSWER_WITHIN_MS);
    if (request !== own) return;
    fill("overview", cards(answer), closes(answer), reasons(answer), costliest(answer));
    fill("overview-note");
  } catch (error) {
    if (request !== own) return;
    if (error instanceof Refusal) fill("overview");
    const state = document.getElementById("overview").hasChildNodes() ? "are out of date" : "cannot be shown";
    const isSilent = error instanceof TypeError || error instanceof DOMException;
    fill("overview-note", `Earnings, liquidity and failures ${state}: ${isSilent ? "no answer came" : error.message}`);
  }
  request.nextAt = performance.now() + REFRESH_MS;
}
