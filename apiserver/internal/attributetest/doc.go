// Package attributetest compares the store's parser of labels and fields with upstream's decoders.
package attributetest
