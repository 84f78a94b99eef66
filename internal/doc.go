// Package internal holds only the test of the imports between its directories.
package internal
