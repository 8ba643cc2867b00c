import java.io.FileWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.sink.SinkConnector;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.apache.kafka.connect.source.SourceConnector;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/** Two connectors for Kafka Connect. Neither keeps its own place: that is left to Connect, and so to the cluster. */
public class Numbers {
    /** Each task counts from 0 up to `count`, and spreads the numbers over a few keys of its own. */
    public static class Source extends SourceConnector {
        Map<String, String> settings;

        public void start(Map<String, String> settings) { this.settings = settings; }
        public void stop() {}
        public String version() { return "1"; }
        public ConfigDef config() { return new ConfigDef(); }
        public Class<? extends Task> taskClass() { return Counting.class; }

        public List<Map<String, String>> taskConfigs(int tasks) {
            return IntStream.range(0, tasks).mapToObj(this::taskConfig).toList();
        }

        Map<String, String> taskConfig(int number) {
            var config = new HashMap<>(settings);
            config.put("number", "" + number);
            return config;
        }
    }

    public static class Counting extends SourceTask {
        Map<String, String> settings, partition;
        long next;

        public void stop() {}
        public String version() { return "1"; }

        public void start(Map<String, String> settings) {
            this.settings = settings;
            partition = Map.of("number", settings.get("number"));
            var offset = context.offsetStorageReader().offset(partition);
            next = offset == null ? 0 : (Long) offset.get("next");
        }

        public List<SourceRecord> poll() throws InterruptedException {
            Thread.sleep(20);
            var records = new ArrayList<SourceRecord>();
            while (next < Long.parseLong(settings.get("count")) && records.size() < 10) {
                String key = settings.get("number") + "-" + next % 50, value = "" + next / 50;
                var text = Schema.STRING_SCHEMA;
                var offset = Map.of("next", ++next);
                records.add(new SourceRecord(partition, offset, settings.get("topic"), text, key, text, value));
            }
            return records;
        }
    }

    /** Each task appends its records to `file`. */
    public static class Sink extends SinkConnector {
        Map<String, String> settings;

        public void start(Map<String, String> settings) { this.settings = settings; }
        public void stop() {}
        public String version() { return "1"; }
        public ConfigDef config() { return new ConfigDef(); }
        public Class<? extends Task> taskClass() { return Appending.class; }
        public List<Map<String, String>> taskConfigs(int tasks) { return Collections.nCopies(tasks, settings); }
    }

    public static class Appending extends SinkTask {
        String file;

        public void start(Map<String, String> settings) { file = settings.get("file"); }
        public void stop() {}
        public String version() { return "1"; }

        public void put(Collection<SinkRecord> records) {
            try (var out = new FileWriter(file, true)) {
                for (var it : records) {
                    out.write(it.kafkaPartition() + " " + it.kafkaOffset() + " " + it.key() + " " + it.value() + "\n");
                    out.flush();
                }
            } catch (IOException error) {
                throw new UncheckedIOException(error);
            }
        }
    }
}
