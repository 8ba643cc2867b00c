package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// The longest wait, after a step, for its acknowledgements and deliveries.
const drainFor = 30 * time.Second

// rates are a step's records a second, at its start and at its end.
type rates struct{ from, to float64 }

// In place of rates: send as fast as the clients' windows allow.
var closedLoop rates

// A step counts what becomes of the records that were sent in it, however late that is.
type step struct {
	acks, deliveries      *histogram
	sent, failed          atomic.Int64
	resent, resentAcks    atomic.Int64
	batches, batchRecords atomic.Int64
}

var (
	steps       [256]atomic.Pointer[step]
	nextStepID  int
	errorsShown atomic.Int32
)

func acked(client, stepID int, intendedNs int64, err error) {
	s := steps[stepID].Load()
	if err == nil {
		s.acks.add(client, nowNs()-intendedNs)
		return
	}
	s.failed.Add(1)
	show(err)
}

func show(err error) {
	if errorsShown.Add(1) <= 2 {
		fmt.Println("error:", err)
	}
}

func delivered(reader int, value []byte) {
	steps[stepOf(value)].Load().deliveries.add(reader, nowNs()-intendedNsOf(value))
}

// runStep offers records at the given rates. It returns the deliveries' p99, which is infinite if any is missing, and the
// rate of acknowledged keys and values.
func runStep(b backend, name string, rate rates, length time.Duration) (p99Ms, mbPerSecond float64) {
	s, id := &step{acks: newHistogram(), deliveries: newHistogram()}, nextStepID
	nextStepID++
	steps[id].Store(s)

	before, startNs := usageNow(), nowNs()
	s.offer(b, id, rate, startNs, startNs+int64(length))
	seconds := float64(nowNs()-startNs) / 1e9
	used, acks, reads := usageNow().since(before), float64(s.acks.count()), float64(s.deliveries.count())
	s.drain()
	unacked := s.unacked()
	mbPerSecond = acks / seconds * recordBytes / 1e6

	fmt.Printf("%-6s offer=%-7.0f %4.1fs acked/s=%-7.0f MB/s=%-5.1f read/s=%-7.0f",
		name, (rate.from+rate.to)/2, seconds, acks/seconds, mbPerSecond, reads/seconds/float64(*groups))
	fmt.Printf(" ack50=%.1f ack99=%.1f ackmax=%.0f e2e50=%.1f e2e99=%.1f rec/batch=%.2f",
		s.acks.ms(50), s.acks.ms(99), s.acks.ms(100), s.deliveries.ms(50), s.deliveries.ms(99),
		float64(s.batchRecords.Load())/float64(max(1, s.batches.Load())))
	fmt.Printf(" brokerCPUs=%.1f rec/cpus=%.0f rssMB=%d driverCores=%.1f otherCores=%.1f onBrokerCores=%.1f",
		used.nodes, acks/used.nodes, used.largestNodeMiB,
		used.driver/seconds, (used.machine-used.nodes-used.driver)/seconds, (used.nodeCores-used.nodes)/seconds)
	if resent := s.resent.Load(); resent > 0 {
		fmt.Printf(" resent=%d", resent)
	}
	failed, unread := s.failed.Load(), max(0, s.unread())
	if failed > 0 || unacked > 0 || unread > 0 {
		fmt.Printf(" FAILED=%d UNACKED=%d UNREAD=%d\n", failed, unacked, unread)
		return math.Inf(1), mbPerSecond
	}
	fmt.Println()
	return s.deliveries.ms(99), mbPerSecond
}

// offer sends with Poisson arrivals. Waits count from the intended times, so a stall counts against all that it delays.
func (s *step) offer(b backend, id int, rate rates, startNs, endNs int64) {
	senders := min(8, *clients)
	var all sync.WaitGroup
	for sender := range senders {
		all.Go(func() {
			sent, atNs := int64(0), float64(startNs)
			for ; ; sent++ {
				if rate != closedLoop {
					done := (atNs - float64(startNs)) / float64(endNs-startNs)
					atNs += rand.ExpFloat64() * 1e9 * float64(senders) / (rate.from + done*(rate.to-rate.from))
				} else if atNs = float64(nowNs()); float64(sent*int64(senders)*recordBytes) > *maxGB*1e9 {
					break
				}
				if int64(atNs) >= endNs {
					break
				}
				if waitNs := int64(atNs) - nowNs(); waitNs > 0 {
					time.Sleep(time.Duration(waitNs))
				}
				// No two senders share a client, so its keys need no lock.
				client := sender + senders*rand.IntN(*clients/senders)
				key, value := newRecord(client, id, int64(atNs))
				b.send(client, key, value)
			}
			s.sent.Add(sent)
		})
	}
	all.Wait()
}

func (s *step) drain() {
	limitNs := nowNs() + int64(drainFor)
	for nowNs() < limitNs && (s.unacked() > 0 || s.unread() > 0) {
		time.Sleep(20 * time.Millisecond)
	}
}

func (s *step) unacked() int64 {
	answered := s.acks.count() + s.failed.Load() + s.resentAcks.Load()
	return s.sent.Load() + s.resent.Load() - answered
}

func (s *step) unread() int64 { return s.acks.count()*int64(*groups) - s.deliveries.count() }
