package operations

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/rovana-cloud/kshard/test/harness"
)

func TestMetricsOfAReplicatedClusterShowNoProblem(t *testing.T) {
	roles := strings.Join([]string{harness.RoleCoordinator, harness.RoleStorage, harness.RoleGateway}, ", ")
	d := createDeployment(t, 3, slices.Repeat([]string{roles}, 3)...)
	var urls []string
	for id := 1; id <= 3; id++ {
		waitForLogLine(t, d.startNode(t, id), "node started")
		urls = append(urls, "http://"+d.getMetricsAddress(id))
	}
	harness.WaitUntil(t, "the metrics show no problem", func() error {
		return scrapeMetrics(t, http.DefaultClient, urls...).checkValue("kshard_cluster_problems", 0)
	})
}
