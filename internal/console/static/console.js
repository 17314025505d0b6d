import { createElement, setContent } from "./elements.js";
import { renderHeatMap } from "./heat_map.js";
import { describeMatches, renderChanges, renderLags, renderLocks, renderNodes, renderStatements, renderTotals, renderUnknownStatus } from "./panels.js";

const refreshMilliseconds = 2000;
const timeoutMilliseconds = 10000;

const getElement = (id) => document.getElementById(id);
// zoomStack holds the request parameters of each zoom level of the heat map.
const zoomStack = [];
let isPaused = false;
// A click is lost if its element is replaced while the button is down. So no refresh renders before clickDeadline.
let clickDeadline = 0;
let refreshTimer;
let lastRequestNumber = 0;

async function fetchOverview() {
  // fetch refuses a URL with a password, which the page's own may have.
  const url = new URL("overview.json", location.origin + location.pathname);
  url.search = new URLSearchParams({
    node_filter: getElement("node-filter").value, table_filter: getElement("table-filter").value,
    statement_order: getElement("statement-order").value, ...zoomStack.at(-1),
  });
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMilliseconds) });
  if (!response.ok) throw new Error(await response.text());
  const overview = await response.json();
  for (const list of ["warnings", "heatRows", "changes", "nodes", "statements", "locks", "lags"]) overview[list] ??= [];
  return overview;
}

function renderWarnings(warnings, isStale) {
  setContent("warnings", ...warnings.map((warning) => createElement("p", {}, warning)));
  document.querySelector("main").classList.toggle("stale", isStale);
}

function renderOverview(overview) {
  setContent("source", `${overview.version} · ${overview.gatewayName} · updated ${new Date().toLocaleTimeString("en-GB")}`);
  renderWarnings(overview.warnings, false);
  setContent("table-count", describeMatches(overview.heatRows.length, overview.tableMatchCount, "table", "those with unavailable regions, then the busiest"));
  getElement("zoom-out").hidden = zoomStack.length === 0;
  renderHeatMap(overview.heatRows, (parameters) => {
    zoomStack.push(parameters);
    refreshPage();
  });
  for (const render of [renderTotals, renderChanges, renderStatements, renderLocks, renderNodes, renderLags]) render(overview);
}

async function refreshPage() {
  clearTimeout(refreshTimer);
  const requestNumber = ++lastRequestNumber;
  const result = await fetchOverview().catch((error) => error);
  if (requestNumber !== lastRequestNumber) return;
  scheduleRefresh();
  if (result instanceof Error) {
    renderWarnings([`The state of the cluster is unknown. This page is out of date: ${result.message}`], true);
    renderUnknownStatus();
  } else if (performance.now() > clickDeadline) {
    renderOverview(result);
  }
}

// A page that is paused or hidden sends no request, and so costs the cluster nothing.
function scheduleRefresh() {
  refreshTimer = setTimeout(() => (isPaused || document.hidden ? scheduleRefresh() : refreshPage()), refreshMilliseconds);
}

document.onpointerdown = () => (clickDeadline = performance.now() + timeoutMilliseconds);
document.onpointerup = document.onpointercancel = () => (clickDeadline = 0);
getElement("node-filter").oninput = refreshPage;
getElement("statement-order").onchange = refreshPage;
getElement("table-filter").oninput = () => {
  zoomStack.length = 0;
  refreshPage();
};
getElement("zoom-out").onclick = () => {
  zoomStack.pop();
  refreshPage();
};
getElement("full-texts").onclick = (event) => {
  event.target.ariaPressed = !getElement("statements").classList.toggle("truncated");
};
getElement("pause").onclick = (event) => {
  isPaused = !isPaused;
  Object.assign(event.target, { ariaPressed: isPaused, textContent: isPaused ? "Resume" : "Pause" });
};
refreshPage();
