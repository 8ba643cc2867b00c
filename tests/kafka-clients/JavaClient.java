import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import sun.misc.Signal;

/** Kafka's own client. programs.py says how it is used. */
public class JavaClient {
    public static void main(String[] args) throws Exception {
        var settings = new Properties();
        Arrays.stream(args).skip(2).map(it -> it.split("=", 2)).forEach(it -> settings.put(it[0], it[1]));
        if (args[0].equals("write")) {
            write(args[1], settings);
        } else {
            read(args[1], settings);
        }
    }

    static void write(String topic, Properties settings) {
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> {
                var words = line.split(" ");
                producer.send(new ProducerRecord<>(topic, words[0], words[1]), (saved, error) -> System.out.println(
                        error == null ? saved.partition() + " " + saved.offset() + " " + line : "failed " + error));
            });
        }
    }

    static void read(String topic, Properties settings) {
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        if (settings.containsKey("group.id")) {
            consumer.subscribe(List.of(topic));
        } else {
            consumer.assign(consumer.partitionsFor(topic).stream().map(it -> new TopicPartition(topic, it.partition())).toList());
        }
        var isStopped = new AtomicBoolean();
        Signal.handle(new Signal("TERM"), signal -> isStopped.set(true));
        while (!isStopped.get()) {
            for (var it : consumer.poll(Duration.ofSeconds(1))) {
                System.out.println(it.partition() + " " + it.offset() + " " + it.key() + " " + it.value());
            }
        }
        consumer.close();
    }
}
