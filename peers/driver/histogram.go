package main

import (
	"math"
	"math/bits"
	"sync/atomic"
)

// A histogram counts microseconds in 64 buckets for each power of two. It is sharded, so that clients seldom contend.
type histogram [16][2048]atomic.Int64

func (h *histogram) add(shard int, ns int64) {
	us := uint64(max(ns, 0) / 1000)
	shift := max(bits.Len64(us)-7, 0)
	h[shard%len(h)][shift*64+int(us>>shift)].Add(1)
}

func (h *histogram) count() (total int64) {
	for shard := range h {
		for bucket := range h[shard] {
			total += h[shard][bucket].Load()
		}
	}
	return total
}

// ms returns the upper edge of the bucket that holds the quantile.
func (h *histogram) ms(quantile float64) float64 {
	left := int64(math.Ceil(quantile * float64(h.count())))
	for bucket := range h[0] {
		for shard := range h {
			left -= h[shard][bucket].Load()
		}
		if left <= 0 {
			shift := max(bucket/64-1, 0)
			return float64((bucket-shift*64+1)<<shift) / 1000
		}
	}
	return math.NaN()
}
