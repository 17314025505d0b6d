import { createElement, createSpan, setContent } from "./elements.js";
import { formatCount, formatLoad } from "./format.js";

const colorStops = ["#222a3b", "#4a3fa8", "#a53d8f", "#f0635a", "#ffc94d"];
// The scale is logarithmic from about idleLoad. It ends no lower than minScaleLoad, so that a quiet cluster looks quiet.
const idleLoad = 30;
const minScaleLoad = 1000;
const markerLifetimeSeconds = 10;

// focusedCell locates the cell that last had the focus, which a refresh replaces.
let focusedCell;

const getLoad = (cell) => cell.writeLoad + cell.readLoad;

function getColor(load, maxLoad) {
  const position = ((colorStops.length - 1) * Math.log1p(load / idleLoad)) / Math.log1p(maxLoad / idleLoad);
  const index = Math.min(Math.floor(position), colorStops.length - 2);
  return `color-mix(in srgb, ${colorStops[index]}, ${colorStops[index + 1]} ${Math.min(100 * (position - index), 100)}%)`;
}

const getEnd = (row, index) => row.cells[index + 1]?.start ?? row.end;

function describeCell(row, index) {
  const cell = row.cells[index];
  const problems = [[cell.unavailableCount, "unavailable"], [cell.underReplicatedCount, "under-replicated"]]
    .filter(([count]) => count > 0).map(([count, state]) => `, ${cell.regionCount > 1 ? `${count} ` : ""}${state}`).join("");
  const regions = cell.regionCount > 1 ? `${formatCount(cell.regionCount, "region")}${problems}. Busiest: region ${cell.regionId}` : `region ${cell.regionId}${problems}`;
  return `${row.name}, from ${cell.start.text} to ${getEnd(row, index).text}: ${regions}, last led by ${cell.leader || "no known store"}. `
    + `Writes ${formatLoad(cell.writeLoad)}, look-ups ${formatLoad(cell.readLoad)}.`;
}

// A row is one stop of the Tab key: only the cell that last had the focus, or else the first, has a tabIndex of 0.
function createCell(row, index, maxLoad, zoomIn) {
  const cell = row.cells[index];
  const description = describeCell(row, index);
  const element = createElement("div", { className: "cell", role: "img", ariaLabel: description, tabIndex: index === 0 ? 0 : -1 });
  // The cell that a refresh puts under a resting pointer does not replace the details of the focused one.
  element.onpointerenter = () => document.activeElement.classList.contains("cell") || setContent("cell-details", description);
  element.onpointermove = () => setContent("cell-details", description);
  element.onfocus = () => {
    element.parentElement.querySelector('[tabindex="0"]').tabIndex = -1;
    element.tabIndex = 0;
    focusedCell = { tableId: row.tableId, index };
    setContent("cell-details", description);
  };
  element.onkeydown = (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (step) element.parentElement.children[index + step]?.focus();
    if (event.key === "Enter") element.click();
  };
  Object.assign(element.style, { flexGrow: cell.regionCount, backgroundColor: getColor(getLoad(cell), maxLoad) });
  element.classList.toggle("under-replicated", cell.underReplicatedCount > 0);
  element.classList.toggle("unavailable", cell.unavailableCount > 0);
  if (cell.regionCount > 1) {
    Object.assign(element, { role: "button", onclick: () => zoomIn({ table_id: row.tableId, start_key: cell.start.key, end_key: getEnd(row, index).key }) });
  }
  return element;
}

function createMarker(marker) {
  const element = createSpan(`marker ${marker.kind}`);
  Object.assign(element.style, { left: `${100 * marker.position}%`, opacity: 1 - (marker.ageSeconds / markerLifetimeSeconds) ** 2 });
  return element;
}

function createRow(row, maxLoad, zoomIn) {
  const label = createElement("div", { className: "heat-label" },
    createElement("div", { title: row.name }, row.name), createElement("div", { className: "muted" }, formatCount(row.regionCount, "region")));
  const cells = row.cells.map((_, index) => createCell(row, index, maxLoad, zoomIn));
  const markers = (row.markers ?? []).filter((marker) => marker.ageSeconds < markerLifetimeSeconds).map(createMarker);
  return createElement("div", { className: "heat-row" }, label, createElement("div", { className: "cells" }, ...cells, ...markers));
}

// renderHeatMap calls zoomIn with the request parameters that select the regions of a clicked cell.
export function renderHeatMap(rows, zoomIn) {
  const maxLoad = Math.max(minScaleLoad, ...rows.flatMap((row) => row.cells.map(getLoad)));
  const content = rows.length > 0 ? rows.map((row) => createRow(row, maxLoad, zoomIn)) : [createElement("p", { className: "empty" }, "No tables.")];
  const hasFocus = document.activeElement.classList.contains("cell");
  setContent("heat-map", ...content);
  if (hasFocus && content[0].isConnected) {
    const cells = content[Math.max(rows.findIndex((row) => row.tableId === focusedCell.tableId), 0)].querySelectorAll(".cell");
    cells[Math.min(focusedCell.index, cells.length - 1)]?.focus({ preventScroll: true });
  }
  setContent("scale-end", formatLoad(maxLoad));
  document.getElementById("scale").style.background = `linear-gradient(to right, ${colorStops})`;
}
