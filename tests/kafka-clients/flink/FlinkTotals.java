import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * FlinkTotals SERVERS SOURCE TARGET FOLDER writes each key's running count through an exactly-once sink, after every record. It
 * goes on from the latest checkpoint in the folder.
 */
public class FlinkTotals {
    public static void main(String[] args) throws Exception {
        var folder = Files.createDirectories(Path.of(args[3]));
        var settings = Configuration.fromMap(Map.of(
                "execution.checkpointing.interval", "500 ms",
                "execution.checkpointing.dir", folder.toUri().toString(),
                "execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION",
                "io.tmp.dirs", folder.getParent().toString(),
                "rest.bind-address", "127.0.0.1",
                "jobmanager.bind-host", "127.0.0.1",
                "taskmanager.bind-host", "127.0.0.1",
                "taskmanager.host", "127.0.0.1"));
        Files.walk(folder)
                .filter(it -> it.endsWith("_metadata"))
                .max(Comparator.comparing(it -> it.toFile().lastModified()))
                .ifPresent(it -> settings.setString("execution.state-recovery.path", it.toUri().toString()));

        var source = KafkaSource.<Tuple2<String, Long>>builder()
                .setBootstrapServers(args[0])
                .setTopics(args[1])
                .setDeserializer(new Ones())
                .build();
        var sink = KafkaSink.<Tuple2<String, Long>>builder()
                .setBootstrapServers(args[0])
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(args[2])
                .setRecordSerializer((it, context, time) ->
                        new ProducerRecord<>(args[2], it.f0.getBytes(), Long.toString(it.f1 - 1).getBytes()))
                .build();
        var environment = StreamExecutionEnvironment.createLocalEnvironment(2, settings);
        environment.fromSource(source, WatermarkStrategy.noWatermarks(), "source").keyBy(it -> it.f0).sum(1).sinkTo(sink);
        environment.execute();
    }

    static class Ones implements KafkaRecordDeserializationSchema<Tuple2<String, Long>> {
        public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Tuple2<String, Long>> out) {
            out.collect(Tuple2.of(new String(record.key()), 1L));
        }

        public TypeInformation<Tuple2<String, Long>> getProducedType() {
            return Types.TUPLE(Types.STRING, Types.LONG);
        }
    }
}
