package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const exampleOutput = `loaded etcd in 76 s
point,etcd,7000,30,1,1,5
point,kshard,7000,5,7,7,3
point,etcd,4000,10,1,1,4
point,etcd,7000,20,1,1,5
point,etcd,7000,900,1,1,5
`

func TestDrawMediansOfEachSystem(t *testing.T) {
	curves, err := readCurves(strings.NewReader(exampleOutput))
	require.NoError(t, err)
	rates, medians := curves[0].findMedians(func(p point) float64 { return p.read })
	require.Equal(t, []float64{4000, 7000}, rates)
	require.Equal(t, []float64{10, 30}, medians)

	outputPath := filepath.Join(t.TempDir(), "latency.svg")
	require.NoError(t, drawCurves(curves, outputPath))
	image, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	require.Contains(t, string(image), ">kshard<")
}

func FuzzReadCurves(f *testing.F) {
	for _, input := range []string{exampleOutput, "", "point,etcd", "point,etcd,1,0,1", "point,etcd,1,NaN,1"} {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input string) {
		curves, err := readCurves(strings.NewReader(input))
		require.True(t, err != nil || len(curves) > 0)
		for _, c := range curves {
			for _, p := range c.points {
				require.Positive(t, min(p.rate, p.read, p.write))
			}
		}
	})
}
