package main

import (
	"bytes"
	"fmt"
	"image/color"
	"math"
	"os"
	"path/filepath"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// minPlottedRate omits the trials of the idle measure.
const minPlottedRate = 1000

// drawCurves writes a panel for reads beside one for writes.
func drawCurves(curves []curve, outputPath string) error {
	reads, err := newPanel("Point reads", 25, curves, func(p point) float64 { return p.read })
	if err != nil {
		return err
	}
	writes, err := newPanel("Conditional writes", 50, curves, func(p point) float64 { return p.write })
	if err != nil {
		return err
	}
	canvas, err := draw.NewFormattedCanvas(11*vg.Inch, 4*vg.Inch, strings.TrimPrefix(filepath.Ext(outputPath), "."))
	if err != nil {
		return err
	}
	for index, panel := range []*plot.Plot{reads, writes} {
		panel.Draw(draw.Tiles{Rows: 1, Cols: 2}.At(draw.New(canvas), index, 0))
	}
	var image bytes.Buffer
	if _, err := canvas.WriteTo(&image); err != nil {
		return err
	}
	return os.WriteFile(outputPath, image.Bytes(), 0o600)
}

// newPanel marks every trial, and joins each system's medians.
func newPanel(title string, limitMS float64, curves []curve, getLatency func(point) float64) (*plot.Plot, error) {
	panel := plot.New()
	panel.Title.Text, panel.X.Label.Text, panel.Y.Label.Text = title, "Reference mix, thousand operations/s", "p99, ms"
	for _, axis := range []*plot.Axis{&panel.X, &panel.Y} {
		axis.Scale, axis.Tick.Marker = plot.LogScale{}, plot.TickerFunc(listTicks)
	}
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{Y: 230}, color.Gray{Y: 230}
	panel.Add(grid)
	for index, c := range curves {
		var trials, medians plotter.XYs
		for _, p := range c.points {
			trials = appendPoint(trials, p.rate, getLatency(p))
		}
		rates, latencies := c.findMedians(getLatency)
		for rateIndex, rate := range rates {
			medians = appendPoint(medians, rate, latencies[rateIndex])
		}
		line, marks, err := plotter.NewLinePoints(trials)
		if err != nil {
			return nil, fmt.Errorf("system %q: %w", c.system, err)
		}
		line.XYs, line.Width, line.Color = medians, vg.Points(1.5), plotutil.DarkColors[index%len(plotutil.DarkColors)]
		marks.Color, marks.Shape = line.Color, plotutil.Shape(index)
		panel.Add(line, marks)
		panel.Legend.Add(c.system, line, marks)
	}
	limit := plotter.NewFunction(func(float64) float64 { return limitMS })
	limit.Dashes = plotutil.Dashes(1)
	panel.Add(limit)
	panel.Legend.Add(fmt.Sprintf("SLO, %g ms", limitMS), limit)
	panel.X.Min, panel.X.Max = panel.X.Min/1.3, panel.X.Max*1.3
	panel.Y.Min, panel.Y.Max = panel.Y.Min/2.5, max(panel.Y.Max, limitMS)*2
	return panel, nil
}

func appendPoint(points plotter.XYs, rate, latency float64) plotter.XYs {
	if rate < minPlottedRate {
		return points
	}
	return append(points, plotter.XY{X: rate / 1000, Y: latency})
}

// listTicks returns the multiples 1, 2 and 5 of each power of ten from low to high.
func listTicks(low, high float64) (ticks []plot.Tick) {
	for power := math.Pow(10, math.Floor(math.Log10(low))); power <= high; power *= 10 {
		for _, value := range []float64{power, 2 * power, 5 * power} {
			if low <= value && value <= high {
				ticks = append(ticks, plot.Tick{Value: value, Label: fmt.Sprintf("%.6g", value)})
			}
		}
	}
	return ticks
}
