// A chart of the last minute, drawn by uPlot.

import { clock, element } from "./dom.js";

const SPAN_SECONDS = 60;

/** What a variable of the style sheet comes to under the present colour scheme. */
function colour(name) {
  const probe = document.body.appendChild(element("i", ""));
  probe.style.color = `var(--${name})`;
  const { color } = getComputedStyle(probe);
  probe.remove();
  return color;
}

/** Makes a chart with a line of each colour, and returns the function that adds a point to each. */
export function chart(box, colours) {
  const axis = {
    stroke: () => colour("dim"),
    grid: { stroke: () => colour("line"), width: 1 },
    ticks: { show: false },
    font: "11px Inter, system-ui, sans-serif",
  };
  const line = (name, index) => ({
    stroke: () => colour(name),
    fill: index === 0 ? () => colour(name).replace("rgb", "rgba").replace(")", ", 0.1)") : null,
    width: 2,
    points: { show: false },
  });
  const size = () => ({ width: box.clientWidth, height: box.clientHeight });
  const options = {
    ...size(),
    legend: { show: false },
    cursor: { show: false },
    padding: [8, 0, 0, 0],
    scales: {
      x: { range: (_, __, newest) => [newest - SPAN_SECONDS, newest] },
      y: { range: (_, __, highest) => [0, Math.max(highest * 1.15, 10)] },
    },
    axes: [
      { ...axis, size: 24, space: 80, values: (_, times) => times.map((at) => clock(at * 1e6)) },
      { ...axis, size: 56 },
    ],
    series: [{}, ...colours.map(line)],
  };
  const columns = [[], ...colours.map(() => [])];
  const plot = new uPlot(options, columns, box);
  new ResizeObserver(() => plot.setSize(size())).observe(box);

  return (...values) => {
    const now = Date.now() / 1000;
    [now, ...values].forEach((value, index) => columns[index].push(value ?? null));
    while (columns[0][0] < now - SPAN_SECONDS - 1) columns.forEach((column) => column.shift());
    plot.setData(columns);
  };
}
