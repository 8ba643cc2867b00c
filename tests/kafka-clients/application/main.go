// The audit's applications of franz-go and Sarama. audit/drivers/README.md says how they are used.
package main

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/IBM/sarama"
	"github.com/twmb/franz-go/pkg/kgo"
)

type order struct {
	Producer     string
	TimeoutMs    time.Duration `json:"timeout_ms"`
	IsIdempotent bool          `json:"is_idempotent"`
	NamesSlots   bool          `json:"names_slots"`
	Purge        string
	Records      []struct {
		ID     int
		Topic  string
		Key    *string
		Value  string
		Slot   int32
		KeySeq string `json:"key_seq"`
	}
}

func main() {
	if os.Args[1] == "read" {
		readWithSarama(strings.Split(os.Args[2], ","), os.Args[3], os.Args[4], os.Args[5])
	}
	run := map[string]func([]string, order, chan order){"franz-go": runFranz, "sarama": runSarama}[os.Args[1]]
	producers := map[string]chan order{}
	fmt.Println(`{"note": "ready"}`)
	for input := json.NewDecoder(os.Stdin); input.More(); {
		next := order{IsIdempotent: true}
		must(input.Decode(&next))
		if producers[next.Producer] == nil {
			producers[next.Producer] = make(chan order, 1<<16)
			go run(strings.Split(os.Args[2], ","), next, producers[next.Producer])
		}
		producers[next.Producer] <- next
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func bytes(digits string) []byte {
	value, err := hex.DecodeString(digits)
	must(err)
	return value
}

func tell(id any, slot int32, offset int64, err error) {
	answer := map[string]any{"id": id, "slot": slot, "offset": offset}
	if err != nil {
		answer = map[string]any{"id": id, "error": err.Error()}
	}
	must(json.NewEncoder(os.Stdout).Encode(answer))
}

func runFranz(brokers []string, first order, orders chan order) {
	options := []kgo.Opt{kgo.SeedBrokers(brokers...), kgo.ClientID(first.Producer)}
	if timeout := first.TimeoutMs * time.Millisecond; timeout > 0 {
		options = append(options, kgo.RecordDeliveryTimeout(timeout))
		options = append(options, kgo.ProduceRequestTimeout(timeout/3), kgo.RequestTimeoutOverhead(timeout*2/3))
	}
	if !first.IsIdempotent {
		options = append(options, kgo.DisableIdempotentWrite())
	}
	if first.NamesSlots {
		options = append(options, kgo.RecordPartitioner(kgo.ManualPartitioner()))
	}
	client, err := kgo.NewClient(options...)
	must(err)
	for next := range orders {
		if next.Purge != "" {
			client.PurgeTopicsFromClient(next.Purge)
		}
		for _, it := range next.Records {
			record := &kgo.Record{Topic: it.Topic, Value: bytes(it.Value)}
			if it.Key != nil {
				record.Key = []byte(*it.Key)
			}
			if it.KeySeq != "" {
				record.Partition, record.Headers = it.Slot, []kgo.RecordHeader{{Key: "key_seq", Value: []byte(it.KeySeq)}}
			}
			client.Produce(context.Background(), record, func(saved *kgo.Record, err error) {
				tell(it.ID, saved.Partition, saved.Offset, err)
			})
		}
	}
}

func runSarama(brokers []string, first order, orders chan order) {
	config := sarama.NewConfig()
	config.ClientID = first.Producer
	config.Producer.Idempotent = first.IsIdempotent
	if first.NamesSlots {
		config.Producer.Partitioner = sarama.NewManualPartitioner
	}
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Producer.Return.Successes = true
	config.Net.MaxOpenRequests = 1
	if first.TimeoutMs > 0 {
		config.Net.ReadTimeout = first.TimeoutMs * time.Millisecond
	}
	producer, err := sarama.NewAsyncProducer(brokers, config)
	for err != nil {
		log.Print(err)
		time.Sleep(time.Second)
		producer, err = sarama.NewAsyncProducer(brokers, config)
	}
	go func() {
		for it := range producer.Successes() {
			tell(it.Metadata, it.Partition, it.Offset, nil)
		}
	}()
	go func() {
		for it := range producer.Errors() {
			tell(it.Msg.Metadata, 0, 0, it.Err)
		}
	}()
	for next := range orders {
		for _, it := range next.Records {
			message := &sarama.ProducerMessage{Topic: it.Topic, Value: sarama.ByteEncoder(bytes(it.Value)), Metadata: it.ID, Offset: -1}
			if it.Key != nil {
				message.Key = sarama.StringEncoder(*it.Key)
			}
			if it.KeySeq != "" {
				message.Partition, message.Headers = it.Slot, []sarama.RecordHeader{{Key: []byte("key_seq"), Value: []byte(it.KeySeq)}}
			}
			producer.Input() <- message
		}
	}
}
