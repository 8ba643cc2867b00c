package main

import (
	"sync"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"
)

const longestWait = time.Hour

// A histogram counts waits. It is sharded, so that clients seldom contend.
type histogram [16]struct {
	sync.Mutex
	microseconds *hdr.Histogram
}

func newShard() *hdr.Histogram { return hdr.New(1, longestWait.Microseconds(), 3) }

func newHistogram() *histogram {
	h := new(histogram)
	for i := range h {
		h[i].microseconds = newShard()
	}
	return h
}

func (h *histogram) add(client int, ns int64) {
	shard := &h[client%len(h)]
	shard.Lock()
	defer shard.Unlock()
	check(shard.microseconds.RecordValue(max(ns, 0) / 1000))
}

func (h *histogram) each(visit func(*hdr.Histogram)) {
	for i := range h {
		h[i].Lock()
		visit(h[i].microseconds)
		h[i].Unlock()
	}
}

func (h *histogram) count() (total int64) {
	h.each(func(shard *hdr.Histogram) { total += shard.TotalCount() })
	return total
}

func (h *histogram) ms(percentile float64) float64 {
	all := newShard()
	h.each(func(shard *hdr.Histogram) { all.Merge(shard) })
	return float64(all.ValueAtPercentile(percentile)) / 1000
}
