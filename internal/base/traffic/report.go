package traffic

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/rovana-cloud/kshard/internal/base/keyspace"
)

// MaxRowCount is the length of each table that a gateway reports.
const MaxRowCount = 1000

// Row is the traffic of one client, type, namespace or key.
type Row struct {
	// Name is escaped as in a Go string, so it is valid UTF-8 without control characters.
	Name      string `json:"name"`
	PerSecond Counts `json:"per_second"`
}

// Report holds tables in descending order of cost.
type Report struct {
	PerSecond  Counts `json:"per_second"`
	Clients    []Row  `json:"clients"`
	Types      []Row  `json:"types"`
	Namespaces []Row  `json:"namespaces"`
	Keys       []Row  `json:"keys"`
}

func (r *Report) listTables() [4]*[]Row {
	return [...]*[]Row{&r.Clients, &r.Types, &r.Namespaces, &r.Keys}
}

// CreateReport returns the MaxRowCount heaviest rows of each table.
func (s *Snapshot) CreateReport(layout keyspace.Layout, formatType func(typeName string) string) Report {
	var report Report
	for _, w := range s.windows {
		for _, kept := range w.samples {
			var rates Counts
			rates.addScaled(kept.counts, max(1, w.threshold/kept.counts.GetCost())/s.duration.Seconds())
			report.PerSecond.addScaled(rates, 1)
			scope := layout.ParseScope(kept.key)
			namespace := strings.TrimSuffix(strings.TrimPrefix(scope.Namespace, scope.Type), "/")
			for index, name := range [...]string{kept.client, formatType(layout.GetTypeName(kept.key)), namespace, kept.key} {
				if table := report.listTables()[index]; name != "" {
					quoted := strconv.Quote(name)
					*table = append(*table, Row{quoted[1 : len(quoted)-1], rates})
				}
			}
		}
	}
	return MergeReports([]Report{report}, MaxRowCount)
}

// MergeReports sums the rows of equal name, and keeps the rowLimit heaviest of each table.
func MergeReports(reports []Report, rowLimit int) (merged Report) {
	for _, report := range reports {
		merged.PerSecond.addScaled(report.PerSecond, 1)
		for index, table := range merged.listTables() {
			*table = append(*table, *report.listTables()[index]...)
		}
	}
	for _, table := range merged.listTables() {
		rows := sumRows(*table)
		slices.SortFunc(rows, func(a, b Row) int {
			return cmp.Or(cmp.Compare(b.PerSecond.GetCost(), a.PerSecond.GetCost()), strings.Compare(a.Name, b.Name))
		})
		*table = rows[:min(len(rows), rowLimit)]
	}
	return merged
}

func sumRows(rows []Row) []Row {
	sums, indexByName := []Row{}, map[string]int{}
	for _, row := range rows {
		if index, exists := indexByName[row.Name]; exists {
			sums[index].PerSecond.addScaled(row.PerSecond, 1)
		} else {
			indexByName[row.Name] = len(sums)
			sums = append(sums, row)
		}
	}
	return sums
}
