import { createBar, createElement, createSpan, hasSelection, renderTable, setContent } from "./elements.js";
import { formatBytes, formatCount, formatDuration, formatNumber } from "./format.js";

// Locks of crashed writers are gone within 5 s.
const oldLockSeconds = 10;
const highLagSeconds = 1;

const createCode = (text) => createElement("code", {}, text);
const describeInTable = (table, details) => createSpan("", `${table} `, createSpan("muted", details));
const findMax = (rows, field) => Math.max(0, ...rows.map((row) => row[field]));

export function describeMatches(shownCount, matchCount, noun, order) {
  return shownCount < matchCount ? `${formatNumber(shownCount)} of ${formatCount(matchCount, noun)}, ${order}` : formatCount(matchCount, noun);
}

function describeSubscription({ name, state, lagSeconds }) {
  if (state !== "streaming" || lagSeconds === null) return [`Subscription ${name}`, state, state === "stopped" ? "bad" : "warning"];
  return [`Lag of ${name}`, formatDuration(lagSeconds), lagSeconds > highLagSeconds ? "warning" : "good"];
}

export function renderTotals(overview) {
  const oldestLockSeconds = findMax(overview.locks, "ageSeconds");
  const lagSeconds = findMax(overview.lags, "lagSeconds");
  const { unavailableCount = 0, underReplicatedCount = 0 } = overview.regionHealth;
  const { rate, errorCount } = overview.statementTotal;
  const totals = [
    ["Live nodes", `${formatNumber(overview.liveNodeCount)} / ${formatNumber(overview.nodeCount)}`, overview.liveNodeCount < overview.nodeCount ? "bad" : "good"],
    ["Regions", formatNumber(overview.regionCount), ""],
    ["Unavailable", formatNumber(unavailableCount), unavailableCount > 0 ? "bad" : "good"],
    ["Under-replicated", formatNumber(underReplicatedCount), underReplicatedCount > 0 ? "warning" : "good"],
    ["Statements/s", formatNumber(rate), ""],
    ["Errors, last minute", formatNumber(errorCount), errorCount > 0 ? "warning" : ""],
    ["Locks", formatNumber(overview.lockCount), ""],
    ["Oldest lock", overview.locks.length > 0 ? formatDuration(oldestLockSeconds) : "none", oldestLockSeconds > oldLockSeconds ? "warning" : ""],
    ["Follower lag", lagSeconds > 0 ? formatDuration(lagSeconds) : "none", lagSeconds > highLagSeconds ? "warning" : ""],
    ...overview.subscriptions.map(describeSubscription),
  ];
  setContent("totals", ...totals.map(([name, value, className]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", { className }, value))));
}

// renderUnknownStatus replaces what could be mistaken for the present health of the cluster.
export function renderUnknownStatus() {
  if (hasSelection(document.getElementById("nodes"))) getSelection().removeAllRanges();
  for (const value of document.querySelectorAll("#totals dd")) Object.assign(value, { className: "bad", textContent: "unknown" });
  setContent("node-count");
  renderTable("nodes", [], "Unknown.", []);
}

export function renderChanges({ changes, changeCounts }) {
  setContent("change-counts", ["split", "merge", "move"].map((kind) => formatCount(changeCounts[kind], kind)).join(", "));
  renderTable("changes", changes, "No recent changes.", [
    ["Age", "number", (change) => formatDuration(Math.ceil(change.ageSeconds) || 1)],
    ["Kind", "", (change) => createSpan(`kind ${change.kind}`, change.kind)],
    ["Region", "number", (change) => change.regionId],
    ["Details", "flexible", (change) => describeInTable(change.table, change.kind === "move" ? `${change.source} → ${change.target}` : change.key)],
  ]);
}

function describeErrors({ errorCounts }) {
  const counts = Object.entries(errorCounts ?? {}).sort((a, b) => b[1] - a[1]);
  return counts.length === 0 ? createSpan("muted", "0") : createSpan("bad lines", counts.map(([code, count]) => `${formatNumber(count)} × ${code}`).join("\n"));
}

export function renderStatements({ statements, statementTotal, statementCount }) {
  const maxSeconds = findMax(statements, "p99Seconds");
  setContent("statement-count", `last minute, all gateways: ${describeMatches(statements.length, statementCount, "text", "and the total of all")}`);
  renderTable("statements", statements.length > 0 ? [statementTotal, ...statements] : [], "No statements in the last minute.", [
    ["Statement", "flexible", (statement) => (statement === statementTotal ? createElement("strong", {}, statement.text) : createCode(statement.text))],
    ["Per second", "number", (statement) => formatNumber(statement.rate)],
    ["p50", "number", (statement) => formatDuration(statement.p50Seconds)],
    ["p99", "number", (statement) => createBar(formatDuration(statement.p99Seconds), statement.p99Seconds, maxSeconds)],
    ["Max", "number", (statement) => formatDuration(statement.maxSeconds)],
    ["Errors by SQLSTATE", "number", describeErrors],
  ]);
}

function describeLockOwner({ gateway, user, processId }) {
  if (gateway === "") return createSpan("warning", "none: ended or abandoned");
  if (processId === 0) return `a commit of ${gateway}`;
  return `${user} on ${gateway}, pid ${processId}`;
}

export function renderLocks({ locks }) {
  renderTable("locks", locks, "No locks.", [
    ["Age", "number", (lock) => createSpan(lock.ageSeconds > oldLockSeconds ? "warning" : "", formatDuration(lock.ageSeconds))],
    ["First key", "flexible half", (lock) => describeInTable(lock.table, lock.key)],
    ["Locks", "number", (lock) => createElement("span", { title: `start_ts ${lock.startTs}` }, formatNumber(lock.lockCount))],
    ["Holder", "flexible half holder", describeLockOwner],
    ["Waiters", "number", (lock) => formatNumber(lock.waiterCount)],
  ]);
}

export function renderNodes({ nodes, nodeMatchCount }) {
  const stateClasses = { active: "good", down: "bad", "disk full": "bad" };
  const maxCoreCount = Math.max(1, findMax(nodes, "busyCoreCount"));
  const formatForStore = (field) => (node) => (node.role === "store" ? formatNumber(node[field]) : "");
  setContent("node-count", describeMatches(nodes.length, nodeMatchCount, "node", "those that are not active, then the busiest"));
  renderTable("nodes", nodes, "No node matches.", [
    ["Name", "name", (node) => node.name],
    ["Role", "", (node) => node.role],
    ["Zone", "", (node) => node.zone],
    ["State", "", (node) => createSpan(stateClasses[node.state] ?? "warning", node.state)],
    ["Cores in use", "number", (node) => createBar(node.busyCoreCount.toFixed(2), node.busyCoreCount, maxCoreCount)],
    ["Memory", "number", (node) => formatBytes(node.memoryBytes)],
    ["Free disk", "number", (node) => formatBytes(node.diskFreeBytes)],
    ["Replicas", "number", formatForStore("regionCount")],
    ["Leaders", "number", formatForStore("leaderCount")],
  ]);
}

export function renderLags({ lags }) {
  renderTable("lags", lags, "No follower is behind.", [
    ["Store", "name", (lag) => lag.store],
    ["Regions", "number", (lag) => formatNumber(lag.regionCount)],
    ["Lag", "number", (lag) => createSpan(lag.lagSeconds > highLagSeconds ? "warning" : "", formatDuration(lag.lagSeconds))],
  ]);
}
