"""Draws each second's order p99 from `kestrel bench` reports, as SVG on standard output.

Usage: python scripts/plot_report.py TITLE REPORT.json... > plot.svg
"""

import json
import math
import sys
from html import escape
from pathlib import Path

WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 760, 320, 56, 20, 44, 44
COLOURS = ("#1f6feb", "#bf5700", "#1a7f37")


def main(title: str, paths: list[str]) -> None:
    reports = [json.loads(Path(path).read_text()) for path in paths]
    runs = [[second["order_p99_ms"] or 0 for second in it["seconds"]] for it in reports]
    seconds = max(map(len, runs))
    step = 50 * math.ceil(max(map(max, runs)) / 300)
    top = step * math.ceil(max(map(max, runs)) / step)

    def x(second: float) -> float:
        return round(LEFT + (WIDTH - LEFT - RIGHT) * second / seconds, 1)

    def y(wait: float) -> float:
        return round(HEIGHT - BOTTOM - (HEIGHT - TOP - BOTTOM) * wait / top, 1)

    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}"', end=" ")
    print('font-family="sans-serif" font-size="12" fill="#333">')
    print('<rect width="100%" height="100%" fill="#fff"/>')
    print(f'<text x="{LEFT}" y="24" font-size="14">{escape(title)}</text>')
    for wait in range(0, top + 1, step):
        print(f'<path d="M{LEFT} {y(wait)}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        print(f'<text x="{LEFT - 6}" y="{y(wait) + 4}" text-anchor="end">{wait} ms</text>')
    for second in range(0, seconds + 1, 5 * math.ceil(seconds / 60)):
        print(f'<text x="{x(second)}" y="{y(0) + 18}" text-anchor="middle">{second} s</text>')
    for index, waits in enumerate(runs):
        points = " ".join(f"{x(second + 0.5)},{y(wait)}" for second, wait in enumerate(waits))
        colour = COLOURS[index % len(COLOURS)]
        print(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>')
    print("</svg>")


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
