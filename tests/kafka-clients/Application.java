import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The audit's application of Kafka's own client. audit/drivers/README.md says how it is used. */
public class Application {
    static final ObjectMapper JSON = new ObjectMapper();

    /** A send may block, so each producer has a thread of its own. */
    record Sender(KafkaProducer<String, byte[]> producer, ExecutorService thread) {}

    public static void main(String[] args) throws Exception {
        var senders = new HashMap<String, Sender>();
        System.out.println("{\"note\": \"ready\"}");
        var input = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = input.readLine()) != null; ) {
            var order = JSON.readTree(line);
            var sender = senders.computeIfAbsent(order.get("producer").asText(), name -> open(args[0], name, order));
            order.path("records").forEach(record -> sender.thread.execute(() -> send(sender.producer, record)));
        }
        System.exit(0);
    }

    static Sender open(String brokers, String name, JsonNode order) {
        var settings = new Properties();
        settings.put("bootstrap.servers", brokers);
        settings.put("client.id", name);
        if (order.hasNonNull("timeout_ms")) {
            settings.put("delivery.timeout.ms", order.get("timeout_ms").asInt());
            settings.put("request.timeout.ms", order.get("timeout_ms").asInt() * 2 / 3);
        }
        settings.put("enable.idempotence", order.path("is_idempotent").asBoolean(true));
        if (order.has("linger_ms")) settings.put("linger.ms", order.get("linger_ms").asInt());
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
        return new Sender(producer, Executors.newSingleThreadExecutor());
    }

    static void send(KafkaProducer<String, byte[]> producer, JsonNode record) {
        Callback tell = (saved, error) -> {
            var answer = JSON.createObjectNode().put("id", record.get("id").asLong());
            System.out.println(error == null
                    ? answer.put("slot", saved.partition()).put("offset", saved.offset())
                    : answer.put("error", error.toString()));
        };
        var value = HexFormat.of().parseHex(record.get("value").asText());
        try {
            var slot = record.has("slot") ? Integer.valueOf(record.get("slot").asInt()) : null;
            var ours = new ProducerRecord<>(record.get("topic").asText(), slot, record.get("key").textValue(), value);
            if (record.has("key_seq")) ours.headers().add("key_seq", record.get("key_seq").asText().getBytes());
            producer.send(ours, tell);
        } catch (RuntimeException error) {
            tell.onCompletion(null, error);
        }
    }
}
