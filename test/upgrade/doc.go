// Package upgrade tests the current build together with the programs and the data of earlier releases, which
// it builds from the repository's history, and with the data of other clusters.
package upgrade
