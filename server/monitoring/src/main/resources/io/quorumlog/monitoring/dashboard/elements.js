// Elements, tables and number formats. Names come from clients, so they enter the page only as text nodes and attributes.
const MAX_ROW_COUNT = 200;

/** The column by which the user has sorted each table, by the id of its container. */
const sortOrders = new Map();

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function setAttributes(element, attributes) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  return element;
}

export const createNote = (text) => createElement("p", "note", text);
export const formatCondition = (condition) => condition.replaceAll("_", " ").replace("isr", "ISR");
export const createBadge = (condition) => createElement("span", `badge ${condition}`, formatCondition(condition));
export const formatCount = (count) => Math.round(count).toLocaleString("en-US");
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatTime = (millis) => new Date(millis).toLocaleString("sv");
export const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

export function formatDuration(millis) {
  if (millis >= 7_200_000) return `${(millis / 3_600_000).toFixed(1)} h`;
  if (millis >= 120_000) return `${Math.round(millis / 60_000)} min`;
  return millis >= 1000 ? `${(millis / 1000).toFixed(1)} s` : `${millis.toFixed(millis < 10 ? 1 : 0)} ms`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, byteCount)) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export const formatByteRate = (bytesPerSecond) => `${formatBytes(bytesPerSecond)}/s`;

export function formatIds(ids, maxCount = 8) {
  return ids.slice(0, maxCount).join(", ") + (ids.length > maxCount ? ` and ${ids.length - maxCount} more` : "");
}

/** Changes only the nodes that differ, which keeps the selection, the focus and the scroll position. */
function patchChildren(parent, newChildren) {
  while (parent.childNodes.length > newChildren.length) parent.lastChild.remove();
  newChildren.forEach((newChild, index) => {
    const child = parent.childNodes[index];
    // Replacing a heading whose order has changed would drop its button's focus.
    if (child?.ariaSort && newChild.ariaSort) child.ariaSort = newChild.ariaSort;
    if (!child) {
      parent.append(newChild);
    } else if (child.nodeType === Node.TEXT_NODE || !child.cloneNode().isEqualNode(newChild.cloneNode())) {
      if (!child.isEqualNode(newChild)) child.replaceWith(newChild);
    } else {
      patchChildren(child, [...newChild.childNodes]);
    }
  });
}

export function renderSection(id, ...children) {
  patchChildren(document.getElementById(id), [...createElement("div", "", ...children).childNodes]);
}

/** A column of text that takes the remaining width, and is cut off with its full text as the tooltip. */
export const nameColumn = (getValue, createCell = getValue) => ({ className: "name", getValue, createCell });
export const textColumn = (getValue, createCell = getValue) => ({ className: "", getValue, createCell });
/** A column of text that wraps. */
export const proseColumn = (getValue) => ({ className: "prose", getValue, createCell: getValue });
/** A column of numbers, in which null and undefined stand for unknown. An unknown may be any number, so it sorts as the highest. */
export const numberColumn = (getValue, format = formatCount) => ({
  className: "number",
  getValue: (row) => getValue(row) ?? Infinity,
  createCell: (row) => (getValue(row) == null ? "unknown" : format(getValue(row), row)),
});

/** Sorts by the column of {@code button}: numbers from the highest, and in the other direction at the next click. */
export function changeSortOrder(button) {
  const tableId = button.closest("[id]").id;
  const previous = sortOrders.get(tableId);
  const firstDirection = button.parentElement.className === "number" ? -1 : 1;
  sortOrders.set(tableId, {
    heading: button.textContent,
    direction: previous?.heading === button.textContent ? -previous.direction : firstDirection,
  });
}

/** Returns the sort parameter of partitions.json for a table, which is empty until the user sorts it. */
export function getSortParameter(tableId) {
  const order = sortOrders.get(tableId);
  return order ? (order.direction < 0 ? "-" : "") + order.heading.toLowerCase() : "";
}

const collator = new Intl.Collator("en", { numeric: true });
export const compareValues = (first, second) => (typeof first === "number" ? first - second : collator.compare(first, second));

function createCell(column, row) {
  const cell = createElement("td", column.className, column.createCell(row));
  return column.className === "name" ? setAttributes(cell, { title: cell.textContent }) : cell;
}

/**
 * Renders a table whose {@code rows} are the first of {@code totalCount}, and says so if it shows or sorts fewer than all.
 * With {@code isSorted}, the controller has applied the user's order to all rows.
 */
export function renderTable(id, {
  rows, columns, emptyText, totalCount = rows.length, maxRowCount = MAX_ROW_COUNT, notes = [], isSorted = false,
}) {
  const order = sortOrders.get(id);
  const getKey = !isSorted && columns[order?.heading]?.getValue;
  const sortedRows = getKey ? rows.toSorted((first, second) => order.direction * compareValues(getKey(first), getKey(second))) : rows;
  const shownRows = sortedRows.slice(0, maxRowCount);
  const headings = Object.entries(columns).map(([heading, column]) =>
    setAttributes(createElement("th", column.className, createElement("button", "sort", heading)),
      { "aria-sort": order?.heading !== heading ? "none" : order.direction > 0 ? "ascending" : "descending" }));
  const table = createElement("table", "",
    createElement("thead", "", createElement("tr", "", ...headings)),
    createElement("tbody", "", ...shownRows.map((row) =>
      createElement("tr", "", ...Object.values(columns).map((column) => createCell(column, row))))));
  const texts = [
    rows.length === 0 && emptyText,
    shownRows.length < totalCount && `Showing ${formatCount(shownRows.length)} of ${formatCount(totalCount)}.`,
    getKey && rows.length < totalCount && `Only the top ${formatCount(rows.length)} are sorted.`,
    ...notes,
  ];
  renderSection(id, createNote(texts.filter(Boolean).join(" ")), rows.length === 0 ? "" : table);
}
