package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	groupMembers = 4
	topicPrefix  = "peers-driver-"
)

var ctx = context.Background()

// kafkaBackend has a topic of its own, idempotent producers, and consumer groups.
type kafkaBackend struct {
	admin     *kadm.Client
	topic     string
	producers []*kgo.Client
	promises  []func(*kgo.Record, error)
}

func newKafka() *kafkaBackend {
	k := &kafkaBackend{
		admin:     kadm.NewClient(dialKafka()),
		topic:     cmp.Or(*topic, fmt.Sprint(topicPrefix, time.Now().UnixMilli())),
		producers: make([]*kgo.Client, *clients),
		promises:  make([]func(*kgo.Record, error), *clients),
	}
	if *topic == "" {
		k.createTopic()
	}
	k.awaitLeaders()
	for group := range *groups {
		read := newLedger()
		for member := range groupMembers {
			k.addConsumer(group, member, read)
		}
	}
	var all sync.WaitGroup
	slots := make(chan struct{}, 64)
	for client := range *clients {
		slots <- struct{}{}
		all.Go(func() {
			k.addProducer(client)
			<-slots
		})
	}
	all.Wait()
	return k
}

func (k *kafkaBackend) createTopic() {
	// A run that timed out has left its topic.
	for _, old := range must(k.admin.ListTopics(ctx)).Names() {
		if strings.HasPrefix(old, topicPrefix) {
			k.admin.DeleteTopics(ctx, old)
		}
	}
	settings := map[string]*string{"min.insync.replicas": kadm.StringPtr("2")}
	if *numbered {
		settings["tidelog.key.seq.header"] = kadm.StringPtr("true")
	}
	must(k.admin.CreateTopic(ctx, int32(*parts), 3, settings, k.topic))
}

func (k *kafkaBackend) awaitLeaders() {
	for {
		time.Sleep(200 * time.Millisecond)
		ends, err := k.admin.ListEndOffsets(ctx, k.topic)
		if err == nil && ends.Error() == nil && len(ends[k.topic]) == *parts {
			return
		}
	}
}

func (k *kafkaBackend) addConsumer(group, member int, read ledger) {
	least, wait := int32(1), 500*time.Millisecond
	if *fetchWait > 0 {
		least, wait = 1<<20, *fetchWait
	}
	consumer := dialKafka(
		kgo.ConsumerGroup(fmt.Sprint(k.topic, "-", group)),
		kgo.ConsumeTopics(k.topic),
		kgo.Balancers(kgo.RoundRobinBalancer()),
		kgo.HeartbeatInterval(500*time.Millisecond),
		kgo.FetchMinBytes(least),
		kgo.FetchMaxWait(wait),
	)
	go func() {
		for {
			for _, record := range checked(consumer.PollFetches(ctx), read) {
				delivered(group*groupMembers+member, record.Value)
			}
		}
	}()
}

// checked ends the run at a wrong record, which spoils every figure of it.
func checked(fetches kgo.Fetches, read ledger) []*kgo.Record {
	fetches.EachError(func(_ string, _ int32, err error) { show(err) })
	records := fetches.Records()
	for _, record := range records {
		check(read.check(record.Key, record.Value))
		if *numbered && !slices.ContainsFunc(record.Headers, func(header kgo.RecordHeader) bool {
			return header.Key == "key_seq" && bytes.Equal(header.Value, digitsOf(keySeqOf(record.Value)))
		}) {
			log.Fatalf("%q has the headers %q", record.Value, record.Headers)
		}
	}
	return records
}

// replay reads the topic from its start, and ends the run unless that has every record that was sent.
func (k *kafkaBackend) replay() {
	consumer, read, began := dialKafka(kgo.ConsumeTopics(k.topic)), newLedger(), time.Now()
	defer consumer.Close()
	sent, count := 0, 0
	for _, last := range keySeqs {
		sent += int(last)
	}
	for count < sent {
		limited, cancel := context.WithTimeout(ctx, drainFor)
		count += len(checked(consumer.PollFetches(limited), read))
		if limited.Err() != nil {
			log.Fatalf("the replay has %d records of %d", count, sent)
		}
		cancel()
	}
	fmt.Printf("replay records=%d %4.1fs\n", count, time.Since(began).Seconds())
}

func (k *kafkaBackend) addProducer(client int) {
	codec := kgo.NoCompression()
	if *readings {
		codec = kgo.ZstdCompression()
	}
	// franz-go is idempotent unless it is told otherwise.
	k.producers[client] = dialKafka(
		kgo.DefaultProduceTopic(k.topic),
		kgo.RequiredAcks(kgo.AllISRAcks()),
		kgo.ProducerLinger(*linger),
		kgo.ProducerBatchCompression(codec),
		kgo.RecordPartitioner(kgo.StickyKeyPartitioner(nil)),
		kgo.MaxBufferedRecords(*window),
		kgo.DisableClientMetrics(),
		kgo.WithHooks(batchCounter{}),
	)
	// Asking now keeps that wait out of the first step.
	k.producers[client].ProducerID(ctx)
	k.promises[client] = func(record *kgo.Record, err error) {
		if *numbered && err == nil {
			keySeqsSaved[numberOf(record.Value)].Store(keySeqOf(record.Value))
			if rand.Float64() < *resends {
				k.resend(record)
			}
		}
		acked(client, stepOf(record.Value), intendedNsOf(record.Value), err)
	}
}

func dialKafka(options ...kgo.Opt) *kgo.Client {
	seeds := kgo.SeedBrokers(strings.Split(*brokers, ",")...)
	options = append(options, seeds, kgo.MetadataMaxAge(5*time.Minute), kgo.MetadataMinAge(250*time.Millisecond))
	return must(kgo.NewClient(options...))
}

func (k *kafkaBackend) send(client int, key, value []byte) {
	k.producers[client].Produce(ctx, recordOf(key, value), k.promises[client])
}

// resend acts as a van that has missed its ack, and has found another gateway.
func (k *kafkaBackend) resend(saved *kgo.Record) {
	s := steps[stepOf(saved.Value)].Load()
	s.resent.Add(1)
	// A promise must not wait for room in a client's window.
	go k.producers[rand.IntN(len(k.producers))].Produce(ctx, recordOf(saved.Key, saved.Value), func(_ *kgo.Record, err error) {
		if err == nil {
			s.resentAcks.Add(1)
		} else {
			acked(0, stepOf(saved.Value), 0, err)
		}
	})
}

// A numbered reading names its predecessor, unless that has been acknowledged.
func recordOf(key, value []byte) *kgo.Record {
	record := &kgo.Record{Key: key, Value: value}
	if *numbered {
		keySeq, after := keySeqOf(value), []byte("none")
		if keySeqsSaved[numberOf(value)].Load() < keySeq-1 {
			after = digitsOf(keySeq - 1)
		}
		record.Headers = []kgo.RecordHeader{{Key: "key_seq", Value: digitsOf(keySeq)}, {Key: "key_seq_after", Value: after}}
	}
	return record
}

func digitsOf(keySeq uint32) []byte { return strconv.AppendUint(nil, uint64(keySeq), 10) }

func (k *kafkaBackend) close() {
	if *topic != "" {
		return
	}
	limited, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	k.admin.DeleteTopics(limited, k.topic)
}

// batchCounter counts each batch towards the latest step.
type batchCounter struct{}

func (batchCounter) OnProduceBatchWritten(_ kgo.BrokerMetadata, _ string, _ int32, batch kgo.ProduceBatchMetrics) {
	for id := len(steps) - 1; id >= 0; id-- {
		if s := steps[id].Load(); s != nil {
			s.batches.Add(1)
			s.batchRecords.Add(int64(batch.NumRecords))
			return
		}
	}
}
