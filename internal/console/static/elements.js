// Builds the page's elements. Data only ever becomes a text node or a property, never markup.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function createSpan(className, ...children) {
  return createElement("span", { className }, ...children);
}

export function hasSelection(element) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(element, true);
}

// setContent leaves an element with selected text as it is, and marks it while that is out of date.
export function setContent(id, ...children) {
  const element = document.getElementById(id);
  const isFrozen = hasSelection(element);
  element.classList.toggle("frozen", isFrozen && element.textContent !== createElement("div", {}, ...children).textContent);
  if (!isFrozen) element.replaceChildren(...children);
}

// createBar returns text, followed by a bar that is filled to value / maxValue.
export function createBar(text, value, maxValue) {
  const bar = createSpan("bar");
  bar.style.setProperty("--fill", `${maxValue > 0 ? (100 * value) / maxValue : 0}%`);
  return createSpan("", text, bar);
}

// renderTable takes each column as [heading, className, createCell].
export function renderTable(id, rows, emptyText, columns) {
  if (rows.length === 0) {
    setContent(id, createElement("p", { className: "empty" }, emptyText));
    return;
  }
  const head = createElement("tr", {}, ...columns.map(([heading, className]) => createElement("th", { className }, heading)));
  const body = rows.map((row) => createElement("tr", {}, ...columns.map(([, className, createCell]) => {
    const cell = createElement("td", { className }, createCell(row));
    return Object.assign(cell, className.startsWith("flexible") ? { title: cell.textContent } : {});
  })));
  setContent(id, createElement("table", {}, createElement("thead", {}, head), createElement("tbody", {}, ...body)));
}
