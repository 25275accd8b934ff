// Draws status.json once a second.

import { Refusal, ask, isLocked, offerSignIn, showAccess } from "./credential.js";
import { fill, html, number, svg, time } from "./elements.js";
import { forgetOverview, refreshOverview } from "./overview.js";

const REFRESH_MS = 1000;
const SIGN_IN_NOTICED_MS = 100;
const CHART_MS = 60_000;
const TAKEOVERS_SHOWN = 10;
const ROLE_TONES = { active: "good", standby: "calm", arbiter: "calm" };

/** @typedef {{ key: string, label: string, tone: string }} Series */
/** @type {Record<string, Series[]>} */
const CHARTS = {
  rate: [
    { key: "settled", label: "settled", tone: "good" },
    { key: "downstream", label: "failed later", tone: "calm" },
    { key: "here", label: "failed here", tone: "bad" },
  ],
  wait: [
    { key: "channel", label: "for a channel", tone: "good" },
    { key: "commit", label: "for a commit", tone: "calm" },
  ],
};

/** Rates between two answers from one epoch. A sample with only `at` is a gap.
 * @type {Record<string, number>[]} */
let samples = [];
/** @type {any} */
let previous;
/** Since when, by the host's clock, there has been no healthy active. 0 if that began unseen.
 * @type {number | undefined} */
let unwellSinceMs = 0;

/** @param {string} tone @param {string} text */
function summarise(tone, text) {
  fill("summary", html("span", { class: tone }, text));
}

/** @param {any} activity The active's, if there is one. @returns {string[]} */
function notices(activity) {
  const { cheats = 0, forced_by_us: ours = 0, forced_by_peers: theirs = 0 } = activity?.closes ?? {};
  const closes = [
    [cheats, "by a cheat. The node punishes that by itself, so keep it running"],
    [ours + theirs, "by force in the last hour or so"],
  ];
  const tell = ([count, how]) => `${number(count)} ${count === 1 ? "channel was" : "channels were"} closed ${how}.`;
  return [...(activity?.alerts ?? []), ...closes.filter(([count]) => count).map(tell)];
}

/** @param {any} host */
function hostCard(host) {
  const facts = [["Address", host.address], ["Store member", host.store]];
  if (host.zone) facts.push(["Zone", host.zone]);
  if (host.role !== "unreachable" && host.role !== "arbiter") {
    facts.push(
      ["Epoch", host.epoch],
      ["Store quorum", host.quorum ? "yes" : host.reason || host.role === "parked" ? "no" : "asking"],
      ["Batches behind", host.lag_batches],
      ["Reaches peers and chain", host.eligible ? "yes" : "no"],
    );
  }
  const isUnwell = host.role === "arbiter" ? !/^(voting|leader)/.test(host.store) : host.reason;
  const role = html("span", { class: (!isUnwell && ROLE_TONES[host.role]) || "bad" }, host.role);
  const list = facts.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]);
  const notes = [host.reason, ...host.warnings].map((text) => html("div", { class: "bad" }, text));
  return html("article", {}, html("h2", {}, host.name, role), html("dl", {}, ...list), ...notes);
}

/** @param {any} active The active host, if there is one. */
function sample(active) {
  const at = performance.now();
  const [now, before] = [active?.activity, previous?.activity];
  const comparable = now && before && previous.epoch === active.epoch;
  const grown = (/** @type {string} */ key) => now[key] - before[key];
  if (comparable && grown("sampled_us") <= 0) return;
  previous = active;
  samples = samples.filter((old) => at - old.at < CHART_MS);
  if (!comparable) return void samples.push({ at });
  const seconds = grown("sampled_us") / 1e6;
  samples.push({
    at,
    settled: grown("settled") / seconds,
    downstream: grown("failed_downstream") / seconds,
    here: grown("failed_here") / seconds,
    channel: grown("waited_us") / 1000 / Math.max(grown("offered"), 1),
    commit: grown("commit_time_us") / 1000 / Math.max(grown("commits"), 1),
  });
}

/** Gives a drawing one unit for each pixel, so that its text is legible on a phone, and returns its width.
 * @param {string} id @param {number} height */
function fit(id, height) {
  const drawing = document.getElementById(id);
  const width = Math.max(drawing.clientWidth, 200);
  drawing.setAttribute("viewBox", `0 0 ${width} ${height}`);
  return width;
}

/** @param {string} id @param {Series[]} series */
function drawChart(id, series) {
  const [left, right, top, bottom] = [40, fit(id, 150) - 4, 8, 130];
  const highest = Math.max(1, ...samples.flatMap((s) => series.map(({ key }) => s[key] ?? 0)));
  const step = 10 ** Math.floor(Math.log10(highest));
  const ceiling = Math.ceil(highest / step) * step;
  const x = (/** @type {number} */ at) => right - ((samples.at(-1).at - at) / CHART_MS) * (right - left);
  const y = (/** @type {number} */ value) => bottom - (value / ceiling) * (bottom - top);

  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    svg("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
    svg("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, number(value)),
  ]);
  const lines = series.map(({ key, tone }) => {
    const moves = samples.map((s, i) =>
      key in s ? `${i > 0 && key in samples[i - 1] ? "L" : "M"}${x(s.at)} ${y(s[key])}` : "");
    return svg("path", { class: tone, d: moves.join("") });
  });
  const oldest = svg("text", { x: left, y: 146 }, `${CHART_MS / 1000} s ago`);
  fill(id, ...grid, ...lines, oldest, svg("text", { x: right, y: 146, "text-anchor": "end" }, "now"));

  const latest = samples.at(-1);
  fill(`${id}-legend`, ...series.map(({ key, label, tone }) =>
    html("span", { class: tone }, `${key in latest ? number(latest[key]) : "–"} ${label}`)));
}

/** @param {any} cluster @param {number} nowMs By the host's clock, which dated the takeovers. */
function drawTakeovers({ hosts, takeovers, outages }, nowMs) {
  const shown = [...takeovers, ...outages]
    .toSorted((a, b) => a.epoch - b.epoch)
    .slice(-TAKEOVERS_SHOWN);
  const [left, right] = [60, fit("timeline", 100) - 6];
  const start = shown[0]?.at_unix_ms ?? nowMs;
  const end = Math.max(nowMs, start + 1, ...shown.map((takeover) => takeover.at_unix_ms));
  const x = (/** @type {number} */ at) => left + ((at - start) / (end - start)) * (right - left);
  const y = (/** @type {string} */ name) => 14 + 24 * hosts.findIndex((host) => host.name === name);

  const lanes = hosts.flatMap(({ name }) => [
    svg("text", { x: 0, y: y(name) + 4 }, name),
    svg("line", { x1: left, x2: right, y1: y(name), y2: y(name) }),
  ]);
  const terms = shown.flatMap(({ at_unix_ms: at, host, cause }, i) => {
    // A term is green until the outage that ended it, and red from there.
    const next = shown[i + 1];
    const until = Math.max(at, next?.at_unix_ms ?? end);
    const downSince = next ? until - (next.outage_ms ?? 0) : (unwellSinceMs ?? until);
    const [from, down, to] = [at, Math.max(at, Math.min(downSince, until)), until].map(x);
    const tone = ["first-start", "handover", "shutdown"].includes(cause) ? "calm" : "bad";
    return [
      svg("rect", { class: "good", x: from, y: y(host) - 4, width: down - from, height: 8 }),
      svg("rect", { class: "bad", x: down, y: y(host) - 4, width: to - down, height: 8 }),
      svg("circle", { class: tone, cx: x(at), cy: y(host), r: 6 }, svg("title", {}, cause)),
    ];
  });
  const now = svg("text", { x: right, y: 92, "text-anchor": "end" }, "now");
  fill("timeline", ...lanes, ...terms, svg("text", { x: left, y: 92 }, time(start)), now);

  fill("takeovers", ...shown.toReversed().map(({ epoch, at_unix_ms: at, host, cause, outage_ms: ms }) => {
    const cells = [epoch, time(at), host, cause, ms === null ? "–" : `${number(ms)} ms`];
    return html("tr", {}, ...cells.map((cell) => html("td", {}, cell)));
  }));
}

/** @param {string} [refusal] Why the host did not take the credential, if there is one. */
function lock(refusal) {
  showAccess(false, refusal);
  forgetOverview();
  summarise("calm", "Not signed in");
}

async function refresh() {
  if (isLocked()) return void setTimeout(refresh, SIGN_IN_NOTICED_MS);
  let active;
  try {
    const { answer: cluster, nowMs } = await ask("status.json", 3000);
    showAccess(true);
    refreshOverview();
    active = cluster.hosts.filter((host) => host.role === "active").sort((a, b) => b.epoch - a.epoch)[0];
    unwellSinceMs = active?.activity && !active.reason ? undefined : (unwellSinceMs ?? nowMs);
    if (active && unwellSinceMs !== undefined) {
      summarise("bad", `${active.name} is active, but ${active.reason || "it is slow to answer"}`);
    } else if (active) {
      const { active_channels: up, channels, connected_peers: peers } = active.activity;
      const counts = `${number(up)} of ${number(channels)} channels, ${number(peers)} peers`;
      summarise(active.activity.closes?.cheats ? "bad" : "good", `Active on ${active.name}: ${counts}`);
    } else {
      summarise("bad", "No instance is active");
    }
    fill("alias", `${cluster.alias} · ${cluster.network}`);
    fill("alerts", ...notices(active?.activity).map((text) => html("li", { class: "bad" }, text)));
    fill("hosts", ...[...cluster.hosts, ...cluster.arbiters].map(hostCard));
    drawTakeovers(cluster, nowMs);
  } catch (error) {
    if (error instanceof Refusal) lock(error.message);
    else if (!isLocked()) summarise("bad", "This host does not answer; what follows is out of date");
  }
  sample(active);
  Object.entries(CHARTS).forEach(([id, series]) => drawChart(id, series));
  setTimeout(refresh, REFRESH_MS);
}

offerSignIn(lock);
refresh();
