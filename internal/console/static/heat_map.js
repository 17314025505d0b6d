import { createElement, createSpan, setContent } from "./elements.js";
import { formatCount, formatLoad } from "./format.js";

const colorStops = ["#222a3b", "#4a3fa8", "#a53d8f", "#f0635a", "#ffc94d"];
// The scale is logarithmic from about idleLoad. It ends no lower than minScaleLoad, so that a quiet cluster looks quiet.
const idleLoad = 30;
const minScaleLoad = 1000;
const markerLifetimeSeconds = 10;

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

function createCell(row, index, maxLoad, zoomIn) {
  const cell = row.cells[index];
  const showDetails = () => setContent("cell-details", describeCell(row, index));
  const element = createElement("div", { className: "cell", onpointerenter: showDetails, onfocus: showDetails });
  Object.assign(element.style, { flexGrow: cell.regionCount, backgroundColor: getColor(getLoad(cell), maxLoad) });
  element.classList.toggle("under-replicated", cell.underReplicatedCount > 0);
  element.classList.toggle("unavailable", cell.unavailableCount > 0);
  if (cell.regionCount > 1) {
    const zoom = () => zoomIn({ table_id: row.tableId, start_key: cell.start.key, end_key: getEnd(row, index).key });
    Object.assign(element, { role: "button", tabIndex: 0, onclick: zoom, onkeydown: (event) => event.key === "Enter" && zoom() });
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
  setContent("heat-map", ...content);
  setContent("scale-end", formatLoad(maxLoad));
  document.getElementById("scale").style.background = `linear-gradient(to right, ${colorStops})`;
}
