"""Draws the plots of the documentation as SVG from the output of `loftlock bench`.

python3 benchmarks/plot.py memory TITLE=DIRECTORY/memory.csv... > plot.svg
python3 benchmarks/plot.py latency RESULT.json... > plot.svg
"""

import csv
import json
import statistics
import sys
from collections import defaultdict
from dataclasses import dataclass
from html import escape
from pathlib import Path

PANEL_WIDTH, PANEL_HEIGHT, MARGIN = 420, 280, 56
TICK_COUNT = 5


@dataclass
class Series:
    """One line. A line with a label gets it at its last point."""

    points: list[tuple[float, float]]
    color: str
    label: str = ""
    is_dashed: bool = False


@dataclass
class Panel:
    """One pair of axes, both starting at zero."""

    title: str
    x_label: str
    y_label: str
    x_limit: float
    y_limit: float
    series: list[Series]


def draw_text(
    x: float, y: float, text: str, attributes: str = 'text-anchor="middle"'
) -> str:
    """Return an SVG text element."""
    return f'<text x="{x:.0f}" y="{y:.0f}" {attributes}>{escape(text)}</text>'


def draw_panel(panel: Panel, left: float) -> list[str]:
    """Return the SVG elements of a panel whose plot area starts at left."""
    bottom, center = MARGIN + PANEL_HEIGHT, left + PANEL_WIDTH / 2
    elements = [
        draw_text(center, 18, panel.title, 'text-anchor="middle" font-weight="bold"'),
        draw_text(center, bottom + 38, panel.x_label),
        draw_text(left - 30, MARGIN - 14, panel.y_label, ""),
    ]
    for index in range(TICK_COUNT + 1):
        fraction = index / TICK_COUNT
        y = bottom - fraction * PANEL_HEIGHT
        elements += [
            f'<path d="M{left} {y}h{PANEL_WIDTH}" stroke="#ddd"/>',
            draw_text(
                left - 6, y + 4, f"{fraction * panel.y_limit:g}", 'text-anchor="end"'
            ),
            draw_text(
                left + fraction * PANEL_WIDTH,
                bottom + 18,
                f"{fraction * panel.x_limit:g}",
            ),
        ]
    for series in panel.series:
        points = [
            (
                left + x / panel.x_limit * PANEL_WIDTH,
                bottom - min(y / panel.y_limit, 1) * PANEL_HEIGHT,
            )
            for x, y in series.points
        ]
        path = " ".join(f"{x:.0f},{y:.1f}" for x, y in points)
        dashes = ' stroke-dasharray="5 4"' if series.is_dashed else ""
        elements.append(
            f'<polyline points="{path}" fill="none" stroke="{series.color}" stroke-width="1.5"{dashes}/>'
        )
        if series.label:
            x, y = points[-1]
            elements.append(
                draw_text(
                    x, y - 6, series.label, f'text-anchor="end" fill="{series.color}"'
                )
            )
    return elements


def draw_svg(panels: list[Panel]) -> str:
    """Return the panels side by side as one SVG document."""
    width, height = (
        len(panels) * (PANEL_WIDTH + MARGIN) + MARGIN // 2,
        PANEL_HEIGHT + 2 * MARGIN,
    )
    lines = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" font-family="sans-serif" font-size="12">',
        f'<rect width="{width}" height="{height}" fill="white"/>',
    ]
    for index, panel in enumerate(panels):
        lines += draw_panel(panel, MARGIN + index * (PANEL_WIDTH + MARGIN))
    return "\n".join([*lines, "</svg>"])


def read_memory_panel(argument: str) -> Panel:
    """Return the panel of one heavy-master run, given as TITLE=PATH."""
    title, path = argument.rsplit("=", 1)
    points: dict[int, list[tuple[float, float]]] = defaultdict(list)
    with Path(path).open(newline="") as file:
        for row in csv.DictReader(file):
            if float(row["seconds"]) >= 0:
                percent = 100 * int(row["used_bytes"]) / int(row["cap_bytes"])
                points[int(row["node"])].append((float(row["seconds"]), percent))
    duration = (
        round(max(line[-1][0] for line in points.values()) / TICK_COUNT) * TICK_COUNT
    )
    styles = {
        1: ("#c33", "its two holders"),
        2: ("#c33", ""),
        max(points): ("#000", "heavy master"),
    }
    series = [
        Series(
            [point for point in line if point[0] <= duration],
            *styles.get(node, ("#9bd", "")),
        )
        for node, line in sorted(points.items(), key=lambda item: item[0] in styles)
    ]
    series.append(Series([(0, 100), (duration, 100)], "#555", "cap", is_dashed=True))
    return Panel(
        title, "seconds", "lock memory, % of the node's cap", duration, 150, series
    )


def read_latency_panel(paths: list[str]) -> Panel:
    """Return the panel of runs that differ in their rate, with the median of those that share one."""
    results = [json.loads(Path(path).read_text()) for path in paths]

    def get_median(rate: float, field: str) -> float:
        return statistics.median(
            float(result[field]) for result in results if result["rate"] == rate
        )

    series = [
        Series(
            [
                (
                    get_median(rate, "ops_per_second") / 1000,
                    get_median(rate, f"{source}_{percentile}_us") / 1000,
                )
                for rate in sorted({result["rate"] for result in results})
            ],
            color,
            f"{source} {percentile}" if source == "acquire" else "",
            is_dashed=source == "echo",
        )
        for percentile, color in (("p50", "#27b"), ("p99", "#c33"))
        for source in ("acquire", "echo")
    ]
    x_limit = (max(x for x, _ in series[0].points) // 50 + 1) * 50
    y_limit = (max(y for line in series for _, y in line.points) // 2.5 + 1) * 2.5
    title = f"{results[0]['nodes']} nodes; dashed: the echo floor"
    return Panel(
        title, "thousand operations a second", "milliseconds", x_limit, y_limit, series
    )


def main() -> None:
    """Write the plot that the arguments select to standard output."""
    match sys.argv[1:]:
        case ["memory", *arguments] if arguments:
            panels = [read_memory_panel(argument) for argument in arguments]
        case ["latency", *paths] if paths:
            panels = [read_latency_panel(paths)]
        case _:
            sys.exit(__doc__)
    sys.stdout.write(draw_svg(panels) + "\n")


if __name__ == "__main__":
    main()
