// Package migration tests `kshard backup`, `kshard restore` and `kshard import` with real processes.
package migration
