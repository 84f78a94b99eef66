package main

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rovana-cloud/kshard/internal/bench/history"
	"github.com/rovana-cloud/kshard/internal/bench/workload"
)

func executeCommand(arguments ...string) ([]byte, error) {
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	err := command.Execute()
	return output.Bytes(), err
}

func TestDescribeAppliesScale(t *testing.T) {
	output, err := executeCommand("describe", "--scale", "0.09", "--output", "json")
	require.NoError(t, err)
	var spans []spanDescription
	require.NoError(t, json.Unmarshal(output, &spans))
	require.Len(t, spans, 60)
	assert.Equal(t, spanDescription{"pods", "/registry/pods/", 400_000}, spans[0])
}

func TestInvalidFlagsAreRefusedBeforeConnecting(t *testing.T) {
	for message, arguments := range map[string][]string{
		"process index is 2":          {"run", "--process-index", "2"},
		`type "nodes" is not`:         {"load", "--types", "nodes"},
		"expected TYPE,...=HOST:PORT": {"run", "--route", "events"},
		"value size is 2000000":       {"scenario", "writes", "--value-size", "2000000"},
		"max history age is -1":       {"run", "--max-history-age", "-1s"},
		"storm time is 10s":           {"scenario", "storm", "--duration", "5s"},
	} {
		_, err := executeCommand(append(arguments, "--endpoints", "127.0.0.1:0")...)
		require.ErrorContains(t, err, message)
		assert.Equal(t, exitFailure, getExitStatus(err))
	}
}

func TestCheckOverridesTheMaxHistoryAgeOfTheRun(t *testing.T) {
	directory := t.TempDir()
	recorder, err := history.NewRecorder(directory)
	require.NoError(t, err)
	recorder.AddClaim(history.Claim{Kind: history.ExpiredClaim, End: 1, From: 5, Count: int64(time.Minute)})
	require.NoError(t, recorder.Close(history.Metadata{
		Dataset: workload.NewConfig(0.001).Dataset, ProcessCount: 1, Clusters: make([]history.Cluster, 1), TypeClusters: make([]int, 60),
		MaxHistoryAge: time.Minute,
	}))
	_, err = executeCommand("check", directory)
	require.NoError(t, err)
	_, err = executeCommand("check", directory, "--max-history-age", "59s")
	require.NoError(t, err)
	for age, expectedStatus := range map[string]int{"61s": exitViolation, "0": exitViolation, "-1s": exitFailure} {
		_, err = executeCommand("check", directory, "--max-history-age", age)
		assert.Equal(t, expectedStatus, getExitStatus(err), age)
	}
}

func TestCheckExitsNonZeroOnAViolation(t *testing.T) {
	directory := t.TempDir()
	recorder, err := history.NewRecorder(directory)
	require.NoError(t, err)
	recorder.AddRecord(history.Record{Kind: history.Put, WriteID: 2, Revision: 5})
	recorder.AddRecord(history.Record{Kind: history.Readback, Revision: 6})
	require.NoError(t, recorder.Close(history.Metadata{
		Dataset: workload.NewConfig(0.001).Dataset, ProcessCount: 1, Clusters: make([]history.Cluster, 1), TypeClusters: make([]int, 60),
	}))
	output, err := executeCommand("check", directory)
	assert.Equal(t, exitViolation, getExitStatus(err))
	assert.Contains(t, string(output), "P1-lost-write")
}
