package main

import (
	"context"
	"fmt"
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

// kafkaBackend has a topic of its own, idempotent producers, and one consumer group.
type kafkaBackend struct {
	admin     *kadm.Client
	topic     string
	producers []*kgo.Client
	promises  []func(*kgo.Record, error)
}

func newKafka() *kafkaBackend {
	k := &kafkaBackend{
		admin:     kadm.NewClient(dialKafka()),
		topic:     fmt.Sprint(topicPrefix, time.Now().UnixMilli()),
		producers: make([]*kgo.Client, *clients),
		promises:  make([]func(*kgo.Record, error), *clients),
	}
	k.createTopic()
	for member := range groupMembers {
		k.addConsumer(member)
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

// createTopic returns once every leader answers.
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
	for {
		time.Sleep(200 * time.Millisecond)
		ends, err := k.admin.ListEndOffsets(ctx, k.topic)
		if err == nil && ends.Error() == nil && len(ends[k.topic]) == *parts {
			return
		}
	}
}

func (k *kafkaBackend) addConsumer(member int) {
	least, wait := int32(1), 500*time.Millisecond
	if *fetchWait > 0 {
		least, wait = 1<<20, *fetchWait
	}
	consumer := dialKafka(
		kgo.ConsumerGroup(k.topic),
		kgo.ConsumeTopics(k.topic),
		kgo.Balancers(kgo.RoundRobinBalancer()),
		kgo.HeartbeatInterval(500*time.Millisecond),
		kgo.FetchMinBytes(least),
		kgo.FetchMaxWait(wait),
	)
	go func() {
		for {
			consumer.PollFetches(ctx).EachRecord(func(record *kgo.Record) {
				// A wrong record spoils every figure of the run.
				check(checkRecord(record.Key, record.Value))
				delivered(member, record.Value)
			})
		}
	}()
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
		acked(client, stepOf(record.Value), intendedNsOf(record.Value), err)
	}
}

func dialKafka(options ...kgo.Opt) *kgo.Client {
	seeds := kgo.SeedBrokers(strings.Split(*brokers, ",")...)
	options = append(options, seeds, kgo.MetadataMaxAge(5*time.Minute), kgo.MetadataMinAge(250*time.Millisecond))
	return must(kgo.NewClient(options...))
}

func (k *kafkaBackend) send(client int, key, value []byte) {
	record := &kgo.Record{Key: key, Value: value}
	if *numbered {
		record.Headers = []kgo.RecordHeader{{Key: "key_seq", Value: strconv.AppendUint(nil, uint64(keySeqOf(value)), 10)}}
	}
	k.producers[client].Produce(ctx, record, k.promises[client])
}

func (k *kafkaBackend) close() {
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
