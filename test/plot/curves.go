package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// point is one trial. Latencies are p99 values in milliseconds.
type point struct {
	rate, read, write float64
}

// curve holds the trials of one system in ascending order of rate.
type curve struct {
	system string
	points []point
}

// readCurves returns the systems in order of their first row.
func readCurves(input io.Reader) (curves []curve, err error) {
	scanner := bufio.NewScanner(input)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		row, isPoint := strings.CutPrefix(scanner.Text(), "point,")
		if !isPoint {
			continue
		}
		system, numbers, _ := strings.Cut(row, ",")
		var p point
		if _, err := fmt.Sscanf(numbers, "%g,%g,%g", &p.rate, &p.read, &p.write); err != nil || !(min(p.rate, p.read, p.write) > 0) {
			return nil, fmt.Errorf("line %d is %q, expected point,SYSTEM,RATE,READ_MS,WRITE_MS with positive numbers", lineNumber, scanner.Text())
		}
		index := slices.IndexFunc(curves, func(c curve) bool { return c.system == system })
		if index < 0 {
			index, curves = len(curves), append(curves, curve{system: system})
		}
		curves[index].points = append(curves[index].points, p)
	}
	if scanner.Err() == nil && len(curves) == 0 {
		return nil, errors.New(`no line of the input starts with "point,"`)
	}
	for _, c := range curves {
		slices.SortStableFunc(c.points, func(a, b point) int { return cmp.Compare(a.rate, b.rate) })
	}
	return curves, scanner.Err()
}

// findMedians returns the median of getLatency at each rate, and the higher one of an even count.
func (c curve) findMedians(getLatency func(point) float64) (rates, medians []float64) {
	var latencies []float64
	for index, p := range c.points {
		latencies = append(latencies, getLatency(p))
		if index+1 == len(c.points) || c.points[index+1].rate != p.rate {
			slices.Sort(latencies)
			rates, medians, latencies = append(rates, p.rate), append(medians, latencies[len(latencies)/2]), nil
		}
	}
	return rates, medians
}
