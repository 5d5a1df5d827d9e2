// Draws /status.json. Every string from the cluster enters the page as a text node.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
// Older data is dimmed, and its verdict is withdrawn unless it is "Unconfirmed": without a majority, answers take longer.
const VERDICT_LIFETIME_MS = 2500;
const VERDICTS = { healthy: ["Healthy", "green"], degraded: ["Degraded", "orange"], unconfirmed: ["Unconfirmed", "red"] };
const MIN_PLOT_SECONDS = 30;
const MAX_SAMPLE_GAP_MS = 10000;
const BLOCKERS = {
  no_majority: "a majority of its replicas is unreachable",
  no_leader: "it has no leader",
  lock: "a transaction holds a lock",
  apply_lag: "its replicas have not applied the log",
  timestamp_service: "the timestamp service does not answer",
};

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en");
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const isUp = ({ state }) => state !== "down" && state !== "unknown";
const formatRange = ({ start, end }) => `[${start || "first key"}, ${end || "last key"})`;

function formatDuration(milliseconds) {
  if (milliseconds == null) return "–";
  const units = [[3600000, "h"], [60000, "min"], [1000, "s"]];
  const [scale, unit] = units.find(([limit]) => milliseconds >= limit) ?? [1, "ms"];
  return `${Number((milliseconds / scale).toPrecision(3))} ${unit}`;
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Replaces the children of `element`, unless they hold selected text, which the user may be about to copy. */
function setChildren(element, ...children) {
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(element);
  // Old figures must not look current.
  element.classList.toggle("frozen", isSelected);
  if (!isSelected) element.replaceChildren(...children);
}

/** Keeps the text node, and so its selection, if the text is the same. */
function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

const createBadge = (text, color) => createElement("span", `badge ${color}`, text);
const createFigure = (value, label, color) =>
  createElement("span", "muted", createElement("strong", color, value), label);

function fillTable(table, header, rows, emptyText) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  if (rows.length === 0) setChildren(table, createRow("th", [emptyText]));
  else setChildren(table, createRow("th", header), ...rows.map((row) => createRow("td", row)));
  return table;
}

/** Returns the smallest of 1, 2, 4 or 6 times a power of ten that is at least `value`. */
function roundUpAxis(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 10].find((factor) => power * factor >= value);
}

/** Splits the samples where `field` is missing, or where no page was open. */
function listSegments(history, field) {
  const segments = [[]];
  history.forEach((sample, index) => {
    const gapMs = sample.time_ms - (history[index - 1] ?? sample).time_ms;
    if (sample[field] == null || gapMs > MAX_SAMPLE_GAP_MS) segments.push([]);
    if (sample[field] != null) segments.at(-1).push(sample);
  });
  return segments.filter((segment) => segment.length > 1);
}

function drawPlot(name, { history, time_ms: nowMs }, formatValue, seriesList) {
  const plot = getElement(`${name}-plot`);
  const [left, right, top, bottom] = [52, plot.clientWidth, 6, plot.clientHeight - 18];
  const seconds = Math.max(MIN_PLOT_SECONDS, Math.ceil((nowMs - (history[0]?.time_ms ?? nowMs)) / 1000));
  const values = seriesList.flatMap(([field]) => history.map((sample) => sample[field] ?? 0));
  const maximum = roundUpAxis(Math.max(1, ...values));
  const getX = (sample) => right - ((right - left) * (nowMs - sample.time_ms)) / (1000 * seconds);
  const getY = (value) => bottom - ((bottom - top) * value) / maximum;
  const shapes = [0, maximum / 2, maximum].flatMap((value) => [
    createShape("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  shapes.push(createShape("text", { x: left, y: bottom + 16 }, `${seconds} s ago`));
  shapes.push(createShape("text", { x: right, y: bottom + 16, "text-anchor": "end" }, "now"));
  for (const [field, , color] of seriesList) {
    for (const segment of listSegments(history, field)) {
      const points = segment.map((sample) => `${getX(sample)},${getY(sample[field])}`).join(" ");
      const area = `${getX(segment[0])},${bottom} ${points} ${getX(segment.at(-1))},${bottom}`;
      shapes.push(createShape("polygon", { class: color, points: area }));
      shapes.push(createShape("polyline", { class: color, points }));
    }
  }
  plot.replaceChildren(...shapes);
  const figures = seriesList.map(([field, label, color]) => {
    // The first answer after a pause adds no sample.
    const value = history.find((sample) => sample.time_ms === nowMs)?.[field];
    return createFigure(value == null ? "–" : formatValue(value), label, color);
  });
  setChildren(getElement(`${name}-figures`), ...figures);
}

let selectedCellIndex;

function drawKeyMap({ cluster, key_map: { cells, busiest, hot_rate: hotRate }, silent_stores: silentCount }) {
  const { regions, health } = cluster;
  // Stores locate only their awake leaders. The other regions are hibernated only if every region has a leader.
  const isComplete = !silentCount && (health === "healthy" || (health === "degraded" && !regions.leaderless));
  const createFault = (count, label) => (count ? createFigure(formatCount(count), label, "red") : "");
  const hotCount = cells.reduce((sum, cell) => sum + cell.hot, 0);
  setText(getElement("map-scale"),
    `${formatCount(regions.total)} regions in key order, up to ${formatCount(cells[0]?.regions ?? 1)} per cell`);
  setChildren(
    getElement("region-figures"),
    createFigure(formatCount(hotCount), `hot (${hotRate}+ requests or entries/s)`, "orange"),
    createFigure(formatCount(regions.active), "awake", "blue"),
    createFigure(formatCount(regions.hibernated), "hibernated", ""),
    createFault(regions.leaderless, "leaderless"),
    createFault(regions.without_majority, "without a majority"),
    createFault(regions.under_replicated, "under-replicated"),
  );
  const keyMap = getElement("key-map");
  while (keyMap.children.length > cells.length) keyMap.lastChild.remove();
  cells.forEach((cell, index) => {
    const element = keyMap.children[index] ?? keyMap.appendChild(createElement("div", ""));
    element.className = cell.hot ? "hot" : cell.awake ? "awake" : isComplete ? "" : "unknown";
    // A cell is brighter the more of its regions are awake.
    element.style.opacity = cell.awake && !cell.hot ? 0.45 + (0.55 * cell.awake) / cell.regions : 1;
    const drawDetails = () =>
      setChildren(
        getElement("cell-details"),
        createElement("code", "", formatRange({ start: cell.start, end: cells[index + 1]?.start })),
        ` regions: ${formatCount(cell.regions)}, hot: ${cell.hot}, awake: ${cell.awake}`,
        isComplete ? "" : ", state of the others unknown",
      );
    element.onpointerenter = () => {
      selectedCellIndex = index;
      drawDetails();
    };
    if (index === selectedCellIndex) drawDetails();
  });
  const formatRate = (rate) => (rate == null ? "–" : compactFormat.format(rate));
  const rows = busiest.map(({ key, region, requests_per_s: requestRate, entries_per_s: entryRate }) =>
    [createElement("code", "", key === "" ? "first key" : (key ?? "–")), region, formatRate(requestRate), formatRate(entryRate)]);
  const header = ["Example key", "Region", "Requests", "Log entries"];
  fillTable(getElement("busiest"), header, rows, isComplete ? "No region is in use." : "Unknown.");
}

function describeNode(node, placementLeader, maxLagMs) {
  const color = { up: "green", down: "red" }[node.state] ?? "orange";
  const name = createElement("span", "", `${node.role} ${node.id}`);
  name.title = node.address;
  const state = node.id === placementLeader && node.state === "up" ? "leader" : node.state;
  const lag = createElement("span", node.lag_ms > maxLagMs ? "red" : "", formatDuration(node.lag_ms));
  const figures = node.role === "store" && isUp(node)
    ? [...[node.replicas, node.leaders].map(formatCount), lag]
    : ["", "", ""];
  return [name, createBadge(state.replaceAll("_", " "), color), ...figures];
}

function drawZones({ nodes, placement_leader: placementLeader }, maxLagMs) {
  const container = getElement("zones");
  const zones = [...new Set(nodes.map((node) => node.zone))].sort();
  while (container.children.length > zones.length) container.lastChild.remove();
  zones.forEach((zone, index) => {
    // The sections are reused, which keeps their scroll positions.
    const section = container.children[index] ?? container.appendChild(createElement("section", ""));
    const zoneNodes = nodes.filter((node) => node.zone === zone);
    zoneNodes.sort((left, right) => (left.state === "up") - (right.state === "up") || left.id - right.id);
    const rows = zoneNodes.map((node) => describeNode(node, placementLeader, maxLagMs));
    const upCount = zoneNodes.filter(isUp).length;
    setChildren(
      section,
      createElement("h2", "", zone, createElement("span", "muted", `${upCount} of ${zoneNodes.length} nodes up`)),
      fillTable(createElement("table", ""), ["Node", "State", "Replicas", "Leaders", "Lag"], rows),
    );
  });
}

function describeFeedState(feed) {
  if (feed.is_hold) return [feed.failed_shards ? "expired hold" : "hold", "muted"];
  if (feed.failed_shards) return [`${feed.failed_shards} failed`, "red"];
  return feed.is_late ? ["late", "orange"] : ["active", "green"];
}

function drawFeeds(feeds) {
  const rows = (feeds ?? []).map((feed) => {
    const keys = feed.range_count ? formatRange(feed.ranges[0]) : "all keys";
    return [
      feed.name,
      createElement("code", "", feed.range_count > 1 ? `${keys} and ${feed.range_count - 1} more` : keys),
      feed.shards,
      formatDuration(feed.lag_ms),
      createBadge(...describeFeedState(feed)),
    ];
  });
  const header = ["Name", "Keys", "Shards", "Age of the oldest acknowledgement", "State"];
  const emptyText = feeds ? "None. Create one with torpor feed create NAME." : "Unknown: the placement service did not answer.";
  fillTable(getElement("feeds"), header, rows, emptyText);
}

function drawContendedKeys({ contended_keys: keys, contended_keys_incomplete: isIncomplete }) {
  setText(getElement("contention-scope"), isIncomplete ? "incomplete: a store did not answer" : "last 10 to 20 s");
  const rows = keys.map(({ key, conflicts }) => [createElement("code", "", key), formatCount(conflicts)]);
  fillTable(getElement("contended-keys"), ["Key", "Conflicts"], rows, isIncomplete ? "Unknown." : "No conflicts.");
}

function drawTraffic(id, title, { entries, is_complete: isComplete }) {
  setText(getElement(`${id}-scope`), isComplete ? "last 10 s" : "incomplete: a store did not answer");
  const rows = entries.map(({ name, is_write: isWrite, per_s: rate }) =>
    [createElement("code", "", name), isWrite ? "writes" : "reads", compactFormat.format(rate)]);
  fillTable(getElement(id), [title, "Kind", "Per second"], rows, isComplete ? "No requests." : "Unknown.");
}

function showVerdict(text, color, notice) {
  setText(Object.assign(getElement("verdict"), { className: `badge ${color}` }), text);
  setChildren(Object.assign(getElement("notice"), { hidden: !notice }), notice);
}

function drawVerdict({ cluster: { health, problems, blocking_region: blocking }, silent_stores: silentCount }) {
  const describeProblem = ({ code, message }) => code === "region_blocked"
    ? `region ${blocking.region} ${formatRange(blocking.range)} holds the resolved timestamp back: ${BLOCKERS[blocking.blocker]}`
    : message;
  const notice = [
    ...problems.map(describeProblem),
    silentCount && `stores that did not answer, so that the rates are unknown: ${silentCount}`,
    health === "unconfirmed" && "This is the nodes' last known state. No majority has confirmed it.",
  ].filter(Boolean).join("\n");
  showVerdict(...VERDICTS[health], notice);
}

function showMissingData(reason) {
  showVerdict("No data", "red", `This node gives no status: ${reason}`);
  document.body.classList.add("stale");
}

function drawPage(status) {
  setText(getElement("identity"), `Cluster ${status.cluster.id} · served by node ${status.served_by}`);
  drawVerdict(status);
  // A region without a live replica is late too, although no store reports it.
  const isLate = status.history.at(-1)?.lag_ms > status.max_lag_ms || status.cluster.health === "unconfirmed";
  drawPlot("lag", status, formatDuration, [["lag_ms", "", isLate ? "red" : "green"]]);
  drawPlot("throughput", status, compactFormat.format, [
    ["reads_per_s", "reads", "blue"],
    ["commits_per_s", "commits", "orange"],
    ["failures_per_s", "failed tries", status.history.some((sample) => sample.failures_per_s) ? "red" : "muted"],
  ]);
  drawPlot("latency", status, formatDuration, [["read_p99_ms", "reads", "blue"], ["commit_p99_ms", "commits", "orange"]]);
  drawKeyMap(status);
  drawZones(status.cluster, status.max_lag_ms);
  drawFeeds(status.feeds);
  drawContendedKeys(status.cluster);
  drawTraffic("busiest-keys", "Key", status.busiest_keys);
  drawTraffic("busiest-clients", "Client", status.busiest_clients);
}

let expiryTimer;

async function refreshPage() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    const status = await response.json();
    drawPage(status);
    document.body.classList.remove("stale");
    clearTimeout(expiryTimer);
    if (status.cluster.confirmed) expiryTimer = setTimeout(showMissingData, VERDICT_LIFETIME_MS, "its answer is overdue");
    else expiryTimer = setTimeout(() => document.body.classList.add("stale"), VERDICT_LIFETIME_MS);
  } catch (error) {
    clearTimeout(expiryTimer);
    showMissingData(error.message);
  }
}

for (;;) {
  if (!document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
