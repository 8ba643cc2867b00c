package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
)

// natsBackend has a stream for each partition. It publishes one message for each record, with an id by which the
// server drops repeats, and never retries. It leaves its streams, so each run needs a new cluster.
type natsBackend struct {
	conns    []*nats.Conn
	windows  []chan struct{}
	subjects []string
}

func newNATS() *natsBackend {
	b := &natsBackend{}
	var readers []jetstream.JetStream
	for reader := range 6 {
		readers = append(readers, must(jetstream.New(dialNATS(reader))))
	}
	var all sync.WaitGroup
	slots := make(chan struct{}, 32)
	for partition := range *parts {
		name := fmt.Sprint("p", partition)
		b.subjects = append(b.subjects, name)
		slots <- struct{}{}
		all.Go(func() {
			createAndRead(readers[partition%len(readers)], name, partition)
			<-slots
		})
	}
	all.Wait()
	for client := range *clients {
		b.addProducer(client)
	}
	// The subscriptions have to reach the other servers.
	time.Sleep(300 * time.Millisecond)
	return b
}

func dialNATS(client int) *nats.Conn {
	return must(nats.Connect(fmt.Sprintf("nats://127.0.0.1:1422%d", 1+client%3), nats.Timeout(10*time.Second)))
}

func createAndRead(js jetstream.JetStream, name string, partition int) {
	stream := jetstream.StreamConfig{Name: name, Subjects: []string{name}, Replicas: 3, Storage: jetstream.FileStorage}
	retry(func(limited context.Context) error {
		_, err := js.CreateStream(limited, stream)
		return err
	})
	// The cheapest reader: it acknowledges nothing, and its state is not replicated.
	reader := jetstream.ConsumerConfig{Durable: "r", AckPolicy: jetstream.AckNonePolicy, Replicas: 1, MemoryStorage: true}
	retry(func(limited context.Context) error {
		consumer, err := js.CreateOrUpdateConsumer(limited, name, reader)
		if err != nil {
			return err
		}
		// A first pull that gets no answer idles the reader until it expires.
		time.Sleep(50 * time.Millisecond)
		_, err = consumer.Consume(func(message jetstream.Msg) { delivered(partition, message.Data()) },
			jetstream.PullMaxMessages(2000), jetstream.PullExpiry(2*time.Second))
		return err
	})
}

func retry(attempt func(context.Context) error) {
	for try := 0; ; try++ {
		limited, cancel := context.WithTimeout(ctx, 3*time.Second)
		err := attempt(limited)
		cancel()
		if err == nil || try == 30 {
			check(err)
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// Acknowledgements come to the subject r.CLIENT.STEP.PARTITION.INTENDED_NS.
func (b *natsBackend) addProducer(client int) {
	conn, unacked := dialNATS(client), make(chan struct{}, *window)
	must(conn.Subscribe(fmt.Sprintf("r.%d.>", client), func(ack *nats.Msg) {
		words := strings.Split(ack.Subject, ".")
		var err error
		if len(ack.Data) == 0 || bytes.Contains(ack.Data, []byte(`"error"`)) {
			err = errors.New(ack.Header.Get("Status") + string(ack.Data))
		}
		acked(client, must(strconv.Atoi(words[2])), must(strconv.ParseInt(words[4], 10, 64)), err)
		select {
		case <-unacked:
		default:
		}
	}))
	check(conn.Flush())
	b.conns, b.windows = append(b.conns, conn), append(b.windows, unacked)
}

func (b *natsBackend) send(client int, key, value []byte) {
	b.windows[client] <- struct{}{}
	partition := int(crc32.ChecksumIEEE(key)) % *parts
	err := b.conns[client].PublishMsg(&nats.Msg{
		Subject: b.subjects[partition],
		Reply:   fmt.Sprintf("r.%d.%d.%d.%d", client, stepOf(value), partition, intendedNsOf(value)),
		Header:  nats.Header{"Nats-Msg-Id": {fmt.Sprintf("%s.%d", key, keySeqOf(value))}},
		Data:    value,
	})
	if err != nil {
		acked(client, stepOf(value), 0, err)
		<-b.windows[client]
	}
}

func (b *natsBackend) close() {}
