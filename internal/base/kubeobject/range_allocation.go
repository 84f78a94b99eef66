package kubeobject

import (
	"fmt"
	"math/big"
	"net/netip"
	"strings"
)

// These start the results of ParseServiceAllocations.
const nodePortPrefix, clusterIPPrefix = "node port ", "cluster IP "

// AddAllocations sets the bits of allocations, from ParseServiceAllocations, in a RangeAllocation in protobuf. It
// skips those outside its range. It returns the new value, or nil if no bit has changed.
func (o *Object) AddAllocations(allocations []string) ([]byte, error) {
	const rangeField, dataField = 2, 3
	if o.fields == nil {
		return nil, ErrOpaque
	}
	object, isChanged := o.fields, false
	bitmap := new(big.Int).SetBytes(object.getBytes(dataField))
	for _, allocation := range allocations {
		if index := findBitIndex(string(object.getBytes(rangeField)), allocation); index >= 0 && bitmap.Bit(index) == 0 {
			bitmap, isChanged = bitmap.SetBit(bitmap, index, 1), true
		}
	}
	if !isChanged {
		return nil, nil
	}
	envelope := o.envelope.replaceBytes(rawField, object.replaceBytes(dataField, bitmap.Bytes()))
	return append([]byte(protobufPrefix), envelope...), nil
}

// findBitIndex returns a negative index unless allocation is in valueRange, which is like "30000-32767" or "10.0.0.0/24".
func findBitIndex(valueRange, allocation string) int {
	var first, last, port uint16
	if _, err := fmt.Sscanf(valueRange+" "+allocation, "%d-%d "+nodePortPrefix+"%d", &first, &last, &port); err == nil && port <= last {
		return int(port) - int(first)
	}
	// The zero values that follow an error contain nothing.
	network, _ := netip.ParsePrefix(valueRange)
	address, _ := netip.ParseAddr(strings.TrimPrefix(allocation, clusterIPPrefix))
	if !network.Contains(address) {
		return -1
	}
	// kube-apiserver limits the size of a bitmap, and omits the network's own address.
	maxOffsetBits := 20
	if address.Is6() {
		maxOffsetBits = 16
	}
	offset := new(big.Int).SetBytes(address.AsSlice())
	if offset.Sub(offset, new(big.Int).SetBytes(network.Masked().Addr().AsSlice())).BitLen() > maxOffsetBits {
		return -1
	}
	return int(offset.Int64()) - 1
}
