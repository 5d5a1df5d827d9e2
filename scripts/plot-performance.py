"""Draws the plots of the journal from their tables. Needs matplotlib."""

from pathlib import Path

from matplotlib import pyplot

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent

Table = dict[str, list[str]]


def read_table(page: Path, first_column: str) -> Table:
    """Returns the columns of the table whose header starts with `first_column`."""
    text = page.read_text()
    lines = text[text.index(f"| {first_column} |") :].split("\n\n")[0].splitlines()
    header, _, *rows = [line.strip("| ").split(" | ") for line in lines]
    return {name: [row[index] for row in rows] for index, name in enumerate(header)}


def parse_numbers(cells: list[str]) -> list[float]:
    return [float(cell.replace(",", "")) for cell in cells]


def draw_plots(
    page: Path, file_name: str, x_column: str, y_columns: list[str], y_scale: str
) -> None:
    table = read_table(page, x_column)
    figure = pyplot.figure(figsize=(3.6 * len(y_columns), 3), layout="constrained")
    for index, y_column in enumerate(y_columns, start=1):
        axes = figure.add_subplot(1, len(y_columns), index)
        values = parse_numbers(table[y_column])
        axes.plot(parse_numbers(table[x_column]), values, marker="o")
        axes.set(title=y_column, xlabel=x_column, xscale="log", yscale=y_scale)
        axes.set_xticks(parse_numbers(table[x_column]), table[x_column], rotation=45, ha="right")
        axes.set_xticks([], minor=True)
        if y_scale == "linear":
            axes.set_ylim(0, max(values) * 1.2)
        axes.grid(alpha=0.3)
    figure.savefig(page.with_name(file_name), dpi=80)


if __name__ == "__main__":
    scale_columns = ["Idle cores", "Idle KB/s", "Failover lag, ms"]
    scale_page = ROOT_DIRECTORY / "journal/performance-of-0.1.0.md"
    draw_plots(scale_page, "region-count.png", "Regions", scale_columns, "linear")
    load_columns = ["Read p99, ms", "Transaction p99, ms", "Lag p99, ms"]
    load_page = ROOT_DIRECTORY / "journal/performance-of-0.2.0.md"
    draw_plots(load_page, "latency-load.png", "Offered operations/s", load_columns, "log")
